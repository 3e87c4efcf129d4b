#include "api/open_file_source.h"

#include <algorithm>

#include "layout/chunk.h"

namespace ridge {
namespace {

Task<Result<std::vector<ChunkIndex>>> list_data_chunks(OpenFile& file, const Attributes& attributes) {
  const uint64_t size = attributes.size;
  std::vector<ChunkIndex> indexes;
  for (uint64_t offset = 0; offset < size;) {
    RIDGE_CO_ASSIGN(const std::optional<uint64_t> begin, co_await file.seek(offset, SeekTarget::kData));
    if (!begin) break;
    RIDGE_CO_ASSIGN(const std::optional<uint64_t> end, co_await file.seek(*begin, SeekTarget::kHole));
    const uint64_t end_offset = std::min(end.value_or(size), size);
    for (offset = *begin; offset < end_offset; offset = get_chunk_range(indexes.back()).end)
      indexes.push_back(offset / kChunkSize);
  }
  // A read at the end of the file checks that the seeks saw this generation, and transfers no data.
  std::optional<uint64_t> generation = attributes.data_generation;
  RIDGE_CO_TRY(co_await file.read_generation({size, size + 1}, generation));
  co_return indexes;
}

Task<Result<ByteChain>> read_chunk(OpenFile* file, std::optional<uint64_t> generation,
                                   const std::optional<std::vector<ChunkIndex>>& data_chunk_indexes,
                                   ByteRange range) {
  if (data_chunk_indexes && !std::ranges::binary_search(*data_chunk_indexes, range.begin / kChunkSize))
    co_return ByteChain();
  co_return co_await file->read_generation(range, generation);
}

}  // namespace

Task<Result<FileSource>> make_file_source(OpenFile& file) {
  co_await file.flush();
  const Attributes attributes = file.get_committed_attributes();
  FileSource source{.size = attributes.size, .is_sparse = attributes.allocated_bytes < attributes.size};
  if (source.is_sparse) {
    RIDGE_CO_ASSIGN(source.data_chunk_indexes, co_await list_data_chunks(file, attributes));
  }
  source.read_range =
      std::bind_front(read_chunk, &file, attributes.data_generation, source.data_chunk_indexes);
  co_return source;
}

}  // namespace ridge
