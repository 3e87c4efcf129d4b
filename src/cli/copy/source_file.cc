#include "cli/copy/source_file.h"

#include <algorithm>

#include "layout/chunk.h"

namespace ridge {
namespace {

class MemorySourceFile final : public SourceFile {
 public:
  MemorySourceFile(ByteChain data, RangeList data_ranges)
      : SourceFile(data.size(), /*is_sparse=*/true),
        data_(std::move(data)),
        data_ranges_(std::move(data_ranges)) {}

 private:
  Task<Result<std::optional<ByteChain>>> read_bytes(ByteRange range) override {
    co_return data_.slice(range.begin, range.size());
  }

  Task<Result<std::optional<ByteRange>>> seek_data(uint64_t offset) override {
    const auto range = std::ranges::upper_bound(data_ranges_, offset, {}, &ByteRange::end);
    if (range == data_ranges_.end()) co_return std::nullopt;
    co_return ByteRange{std::max(range->begin, offset), range->end};
  }

  ByteChain data_;
  RangeList data_ranges_;
};

}  // namespace

std::unique_ptr<SourceFile> make_sparse_source(const ByteChain& data) {
  RangeList data_ranges = find_nonzero_ranges(data);
  if (data_ranges == RangeList{{0, data.size()}}) return nullptr;
  return std::make_unique<MemorySourceFile>(data, std::move(data_ranges));
}

// The result is empty, and begins at the size, if no data follows.
Task<Result<ByteRange>> SourceFile::find_data(uint64_t offset) {
  const ByteRange remainder{offset, size_.value_or(UINT64_MAX)};
  if (!is_sparse_ || remainder.empty()) co_return remainder;
  if (offset < hole_offset_ || offset >= data_range_.end) {
    RIDGE_CO_ASSIGN(const std::optional<ByteRange> data_range, co_await seek_data(offset));
    hole_offset_ = offset;
    data_range_ = data_range.value_or(ByteRange{*size_, *size_});
  }
  co_return intersect_range(data_range_, remainder);
}

Task<Result<ByteChain>> SourceFile::read_and_report(ByteRange range) {
  std::optional<ByteChain> data;
  while (!data) {
    RIDGE_CO_ASSIGN(data, co_await read_bytes(range));
    RIDGE_CO_TRY(report_progress_(data ? data->size() : 0));
  }
  if (size_ && data->size() < range.size()) {
    co_return make_error(ErrorCode::kConflict, "the source shrank below {} bytes while it was copied",
                         range.end);
  }
  co_return std::move(*data);
}

Task<Result<FileExtent>> SourceFile::read_next_extent() {
  RIDGE_CO_ASSIGN(ByteRange range, co_await find_data(next_offset_));
  if (range.empty()) co_return FileExtent{get_size(), {}};
  range = intersect_range(range, get_chunk_range(range.begin / kChunkSize));
  RIDGE_CO_ASSIGN(ByteChain data, co_await read_and_report(range));
  next_offset_ = range.begin + data.size();
  co_return FileExtent{range.begin, std::move(data)};
}

Task<Result<std::optional<std::vector<uint64_t>>>> SourceFile::list_data_chunks(size_t max_count) {
  std::vector<ChunkIndex> indexes;
  for (uint64_t offset = 0; offset < get_size(); offset = get_chunk_range(indexes.back()).end) {
    RIDGE_CO_ASSIGN(const ByteRange range, co_await find_data(offset));
    if (range.empty()) break;
    if (indexes.size() == max_count) co_return std::nullopt;
    indexes.push_back(range.begin / kChunkSize);
  }
  co_return indexes;
}

Task<Result<ByteChain>> SourceFile::read_range(ByteRange range) {
  RIDGE_CO_ASSIGN(const ByteRange data_range, co_await find_data(range.begin));
  if (intersect_range(data_range, range).empty()) co_return ByteChain();
  co_return co_await read_and_report(range);
}

}  // namespace ridge
