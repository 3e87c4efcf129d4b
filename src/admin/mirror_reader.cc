#include "admin/mirror_reader.h"

#include "base/checksum.h"
#include "cluster/rate_limiter.h"
#include "protocol/storage_messages.h"

namespace ridge {
namespace {

constexpr uint32_t kVerifiedPageSize = 16;
constexpr uint32_t kReadPageSize = 4;
constexpr size_t kMaxFindingCount = 100;
constexpr int kMaxAttemptCount = 3;

Result<Mirror> select_mirror(const FileLayout& layout, MirrorId mirror_id, bool should_allow_stale) {
  const Mirror* mirror = find_mirror(layout, mirror_id);
  if (mirror == nullptr) return make_error(ErrorCode::kRefused, "the file has no mirror {}", mirror_id);
  if (!should_allow_stale && !is_mirror_current(layout, *mirror)) {
    return make_error(
        ErrorCode::kRefused,
        "mirror {} is stale (it holds generation {} of {}); run 'ridge mirror resync' first, or "
        "pass --allow-stale",
        mirror_id, mirror->generation, layout.data_generation);
  }
  return *mirror;
}

// A stale mirror, and the parity of overwritten bytes, may date from a stricter mode.
Status check_mirror_access(const Credentials& credentials, const GetLayoutReply& page, MirrorId mirror_id) {
  const Mirror* mirror = find_mirror(*page.layout, mirror_id);
  if (credentials.is_prechecked || credentials.user_id == 0 ||
      credentials.user_id == page.attributes.user_id || mirror == nullptr ||
      (mirror->kind == MirrorKind::kData && is_mirror_current(*page.layout, *mirror)))
    return {};
  return make_error(ErrorCode::kNotPermitted,
                    "mirror {} may hold earlier contents, which only the file's owner (uid {}) may read",
                    mirror_id, page.attributes.user_id);
}

Task<Status> send_zeros(uint64_t byte_count, const FileAdmin::DataSink& sink) {
  for (uint64_t length = 0; byte_count > 0; byte_count -= length) {
    length = std::min(byte_count, kChunkSize);
    ByteChain zeros;
    zeros.append_zeros(length);
    RIDGE_CO_TRY(co_await sink(std::move(zeros)));
  }
  co_return {};
}

}  // namespace

Task<Result<std::vector<MirrorFault>>> MirrorReader::verify_chunk(InodeId inode_id, Chunk chunk) {
  uint64_t byte_count = 0;
  for (const SizedBlob& sized : list_blobs(chunk)) byte_count += sized.size;
  const Semaphore::Permit permit = co_await memory_budget_.acquire(byte_count);
  for (int attempt_count = 1;; ++attempt_count) {
    std::vector<MirrorFault> faults = co_await reader_.verify_chunk(chunk);
    if (faults.empty() || attempt_count == kMaxAttemptCount) co_return faults;
    // A blob that was replaced meanwhile may have been deleted. The verdict stands if all are still there.
    RIDGE_CO_ASSIGN(GetLayoutReply page, co_await fetcher_.fetch_page(inode_id, chunk.index, 1));
    if (page.chunks.empty() || page.chunks.front().index != chunk.index) co_return std::vector<MirrorFault>();
    if (page.chunks.front().generation == chunk.generation && page.chunks.front().flags.is_degraded)
      co_return faults;
    if (std::exchange(chunk, std::move(page.chunks.front())).copies == chunk.copies) co_return faults;
  }
}

Task<Result<VerifyReport>> MirrorReader::verify_mirrors(InodeId inode_id) {
  VerifyReport report;
  for (ChunkIndex next_index = 0; next_index != kEndChunkIndex;) {
    RIDGE_CO_ASSIGN(GetLayoutReply page,
                    co_await fetcher_.fetch_page(inode_id, next_index, kVerifiedPageSize));
    next_index = page.end_chunk_index;
    report.skipped_mirror_ids.clear();
    for (const Mirror& mirror : page.layout->mirrors) {
      if (!is_mirror_current(*page.layout, mirror)) report.skipped_mirror_ids.push_back(mirror.id);
    }
    std::vector<Task<Result<std::vector<MirrorFault>>>> tasks;
    tasks.reserve(page.chunks.size());
    for (Chunk& chunk : page.chunks) tasks.push_back(verify_chunk(inode_id, std::move(chunk)));
    for (auto& faults : co_await when_all(std::move(tasks))) {
      RIDGE_CO_TRY(faults);
      for (MirrorFault& fault : *faults) {
        if (report.findings.size() < kMaxFindingCount) {
          report.findings.push_back({fault.mirror_id, std::move(fault.reason)});
        }
      }
    }
  }
  co_return report;
}

Task<Result<ByteChain>> MirrorReader::read_parity(const Chunk& chunk, const Mirror& mirror) {
  ByteChain data;
  const ChunkCopy* copy = find_copy(chunk, mirror.source_mirror_id);
  if (copy == nullptr) co_return data;
  for (const Layer& layer : copy->layers) {
    if (!layer.parity) continue;
    for (const BlobRef& blob : layer.parity->units) {
      const ReadBlobRequest request{.blob_id = blob.blob_id,
                                    .expected_checksum = blob.checksum,
                                    .expected_unit_set_id = layer.parity->unit_set_id,
                                    .length = layer.unit_size,
                                    .capability = find_capability(chunk.capabilities, blob.blob_id)};
      RIDGE_CO_ASSIGN(const ReadBlobReply reply,
                      co_await fetcher_.get_connection().call_target(blob.target_id, request));
      if (compute_checksum(reply.data) != blob.checksum) {
        co_return make_error(ErrorCode::kCorrupt, "parity blob {} does not match its checksum", blob.blob_id);
      }
      data.append(reply.data);
    }
  }
  co_return data;
}

Task<Result<ByteChain>> MirrorReader::read_chunk(const Chunk& chunk, const Mirror& mirror) {
  if (mirror.kind == MirrorKind::kParity) co_return co_await read_parity(chunk, mirror);
  const uint64_t length = intersect_range(get_chunk_range(chunk.index), {0, mirror.size}).size();
  if (length == 0) co_return ByteChain();
  co_return co_await reader_.read_mirror(chunk, mirror.id, {0, length});
}

Task<Status> MirrorReader::read_mirror(InodeId inode_id, MirrorId mirror_id, bool should_allow_stale,
                                       FileAdmin::DataSink sink) {
  std::optional<Mirror> first_mirror;
  uint64_t offset = 0;
  int failure_count = 0;
  for (ChunkIndex next_index = 0; next_index != kEndChunkIndex;) {
    RIDGE_CO_ASSIGN(const GetLayoutReply page,
                    co_await fetcher_.fetch_page(inode_id, next_index, kReadPageSize));
    RIDGE_CO_ASSIGN(const Mirror mirror,
                    select_mirror(*page.layout, mirror_id, should_allow_stale || first_mirror));
    if (!first_mirror) {
      RIDGE_CO_TRY(check_mirror_access(fetcher_.make_header().credentials, page, mirror_id));
      first_mirror = mirror;
    }
    if (mirror.generation != first_mirror->generation ||
        mirror.newest_chunk_generation != first_mirror->newest_chunk_generation) {
      co_return make_error(ErrorCode::kConflict, "mirror {} changed while it was being read", mirror_id);
    }
    std::vector<Task<Result<ByteChain>>> reads;
    reads.reserve(page.chunks.size());
    for (const Chunk& chunk : page.chunks) reads.push_back(read_chunk(chunk, mirror));
    std::vector<Result<ByteChain>> contents = co_await when_all(std::move(reads));
    next_index = page.end_chunk_index;
    for (size_t index = 0; index < contents.size(); ++index) {
      if (!contents[index]) {
        // Repair may have replaced the blobs.
        if (++failure_count == kMaxAttemptCount) co_return contents[index].error();
        next_index = page.chunks[index].index;
        break;
      }
      failure_count = 0;
      if (contents[index]->empty()) continue;
      const uint64_t chunk_offset = get_chunk_range(page.chunks[index].index).begin;
      if (mirror.kind == MirrorKind::kData) RIDGE_CO_TRY(co_await send_zeros(chunk_offset - offset, sink));
      offset = chunk_offset + contents[index]->size();
      co_await fetcher_.get_connection().get_rate_limiter().admit_own_call(1, contents[index]->size());
      RIDGE_CO_TRY(co_await sink(std::move(*contents[index])));
    }
  }
  if (first_mirror->kind == MirrorKind::kParity) co_return {};
  co_return co_await send_zeros(first_mirror->size - offset, sink);
}

}  // namespace ridge
