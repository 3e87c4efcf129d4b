#include "client/file_putter.h"

#include <numeric>

#include "base/simulation_hooks.h"
#include "client/layout_conflicts.h"
#include "client/oversized_put.h"
#include "client/save_check.h"
#include "layout/health.h"
#include "protocol/file_messages.h"

namespace ridge {
namespace {

constexpr size_t kMaxPutChunkCount = 2 * size_t{RIDGE_STEP_SIZE(kMaxCommitChunkCount / 2)};
// After this time, the process may have been paused while the cluster map changed.
constexpr Duration kLongUploadTime = 1s;
constexpr Duration kMapRefreshTimeout = 2s;
// Bounds the size of the commit of a sparse source, whose shortest holes are stored as zeros.
constexpr uint64_t kMaxPutHoleCount = 16384;
constexpr size_t kMaxHintCount = 8192;
// Bounds the number of small puts in flight, by charging each at least this much of the budget.
constexpr uint64_t kMinChargedBytes = 16 * kKiB;

Result<FileLayout> make_checked_layout(const std::optional<Policy>& policy) {
  if (!policy) return Error{ErrorCode::kNotDirectory, "the parent is not a directory"};
  RIDGE_TRY(validate_policy(*policy, UINT32_MAX));
  return make_file_layout(*policy);
}

Task<Result<FileLayout>> fetch_directory_layout(NamespaceClient& names, Credentials credentials,
                                                InodeId directory_id) {
  RIDGE_CO_ASSIGN(const InodeReply reply, co_await names.get_inode(std::move(credentials), directory_id));
  co_return make_checked_layout(reply.attributes.policy);
}

// Returns the layout that a put to `link` would meet now.
Task<Result<FileLayout>> fetch_put_layout(ClientContext& context, const Credentials& credentials,
                                          const Link& link, const PutOptions& options) {
  if (options.create_mode == CreateMode::kOpenExisting) {
    const Result<InodeReply> entry =
        co_await context.names.lookup_entry(credentials, link.directory_id, link.name);
    if (entry) {
      if (auto file = co_await context.fetch_layout(credentials, entry->attributes.inode_id))
        co_return std::move(*file->layout);
    }
  }
  if (options.policy) co_return make_checked_layout(options.policy);
  co_return co_await fetch_directory_layout(context.names, credentials, link.directory_id);
}

bool has_same_shape(const FileLayout& left, const FileLayout& right) {
  return left.sync_mode == right.sync_mode &&
         std::ranges::equal(left.mirrors, right.mirrors, {}, &Mirror::geometry, &Mirror::geometry) &&
         std::ranges::equal(left.mirrors, right.mirrors, {}, &Mirror::pool_id, &Mirror::pool_id);
}

std::vector<ChunkIndex> list_data_chunks(const FileSource& source) {
  if (source.data_chunk_indexes) return *source.data_chunk_indexes;
  std::vector<ChunkIndex> indexes(divide_rounding_up(source.size, kChunkSize));
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

uint64_t get_data_size(const FileSource& source) {
  return source.data_chunk_indexes ? source.data_chunk_indexes->size() * kChunkSize : source.size;
}

ChunkData make_chunk_data(const FileSource& source, ChunkIndex index, ByteChain data) {
  if (!source.is_sparse) return {index, {{0, data.size()}}, std::move(data)};
  const uint64_t min_hole_size = std::max(kAllocationBlockSize, get_data_size(source) / kMaxPutHoleCount);
  ChunkData chunk_data{index, fill_gaps(find_nonzero_ranges(data), min_hole_size)};
  for (const ByteRange range : chunk_data.ranges)
    chunk_data.data.append(data.slice(range.begin, range.size()));
  return chunk_data;
}

bool is_layer_readable(const Layer& layer, const ClusterMap& map) {
  size_t available_count = 0;
  visit_blobs(layer, [&](const BlobRef& blob) { available_count += is_blob_available(blob, map); });
  return available_count >= layer.units.size();
}

bool is_write_readable(const ChunkWrite& write, const ClusterMap& map) {
  const auto is_readable = [&](const Layer& layer) { return is_layer_readable(layer, map); };
  return is_readable(write.layer) || std::ranges::any_of(write.extra_layers, is_readable);
}

// The chunks of one attempt of a put.
struct Upload {
  // Holds `permit` until the chunk is stored.
  Task<> store_chunk(ByteRange range, [[maybe_unused]] Semaphore::Permit permit) {
    Result<ByteChain> data = co_await source.read_range(range);
    if (!data) status = data.error();
    if (!data || data->empty()) co_return;
    RIDGE_ASSERT(data->size() <= range.size());
    ChunkData chunk_data = make_chunk_data(source, range.begin / kChunkSize, std::move(*data));
    if (chunk_data.ranges.empty()) co_return;
    auto chunk = co_await write_path.store_chunk(shard_id, layout, std::move(chunk_data));
    if (chunk) {
      chunks.push_back(std::move(*chunk));
    } else {
      status = chunk.error();
    }
  }

  // Forgets the chunks with a target that went down, failed or was drained since they were stored. Returns
  // their indexes. With immediate sync, a down target counts only if it makes the chunk unreadable, because
  // most stripes may include it, and storing them twice can exhaust the free space.
  std::vector<ChunkIndex> remove_refused_chunks(const ClusterMap& map) {
    const bool is_immediate = layout.sync_mode == SyncMode::kImmediate;
    const auto is_refused = [&](const BlobRef& blob) {
      const TargetInfo* target = map.find_target(blob.target_id);
      return target != nullptr && !(is_immediate ? is_target_usable(*target) : is_target_writable(*target));
    };
    const auto has_refused_blob = [&](const Layer& layer) { return has_blob(layer, is_refused); };
    std::vector<ChunkIndex> indexes;
    std::erase_if(chunks, [&](const std::unique_ptr<StoredChunk>& chunk) {
      const ChunkWrite& write = chunk->upload.get_shape();
      if (!has_refused_blob(write.layer) && std::ranges::none_of(write.extra_layers, has_refused_blob) &&
          (!is_immediate || is_write_readable(write, map)))
        return false;
      indexes.push_back(write.index);
      return true;
    });
    return indexes;
  }

  WritePath& write_path;
  ShardId shard_id;
  const FileLayout& layout;
  const FileSource& source;
  StoredChunks chunks;
  Status status;
};

}  // namespace

void FilePutter::store_hint(InodeId directory_id, std::shared_ptr<LayoutHint> hint) {
  if (hints_.size() >= kMaxHintCount) hints_.clear();
  hints_[directory_id] = std::move(hint);
}

void FilePutter::add_policy_hint(const Attributes& directory) {
  auto hint = std::make_shared<LayoutHint>();
  hint->set_value(make_checked_layout(directory.policy));
  store_hint(directory.inode_id, std::move(hint));
}

std::shared_ptr<FilePutter::LayoutHint> FilePutter::get_hint(const Credentials& credentials,
                                                             InodeId directory_id,
                                                             const PutOptions& options) {
  if (options.policy) {
    auto hint = std::make_shared<LayoutHint>();
    hint->set_value(make_checked_layout(options.policy));
    return hint;
  }
  if (const auto entry = hints_.find(directory_id); entry != hints_.end()) return entry->second;
  auto hint =
      LayoutHint::start_task(tasks_, fetch_directory_layout(context_.names, credentials, directory_id));
  store_hint(directory_id, hint);
  return hint;
}

Task<Result<std::optional<Attributes>>> FilePutter::put_file(const Credentials& credentials, const Link& link,
                                                             const FileSource& source,
                                                             const PutOptions& options) {
  const std::shared_ptr<LayoutHint> hint = get_hint(credentials, link.directory_id, options);
  co_await hint->wait();
  const Result<FileLayout>& layout = hint->get_value();
  if (!layout) {
    hints_.erase(link.directory_id);
    // No request has validated the path yet.
    if (!credentials.assumed_path.empty() && !is_shard_outage(layout.error().code))
      co_return Error{ErrorCode::kStalePath, layout.error().message};
    co_return layout.error();
  }
  if (get_data_size(source) > get_max_commit_chunk_count(*layout, kMaxPutChunkCount) * kChunkSize)
    co_return co_await overwrite_with_oversized_source(context_, credentials, link, source, options);

  const TimePoint start_time = get_time();
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await store_and_commit(credentials, link, source, options, *layout));
  if (!reply.layout) co_return Error{ErrorCode::kProtocol, "the reply to a put has no layout"};
  if (reply.is_created && !has_same_shape(*reply.layout, *layout)) hints_.erase(link.directory_id);
  if (reply.layout->sync_mode == SyncMode::kImmediate && has_stale_mirror(*reply.layout)) {
    RIDGE_CO_TRY(co_await context_.resync_file(credentials, reply.attributes.inode_id));
  }
  // With delayed sync, the commit itself has shown that no byte is lost.
  if (reply.layout->sync_mode == SyncMode::kImmediate && !is_store_recent(start_time, start_time)) {
    RIDGE_CO_TRY(co_await check_saved_ranges(context_, credentials, reply.attributes.inode_id,
                                             {{kWholeFile}, {kWholeFile}}));
  }
  co_return std::optional(reply.attributes);
}

Task<Result<InodeReply>> FilePutter::store_and_commit(const Credentials& credentials, const Link& link,
                                                      const FileSource& source, const PutOptions& options,
                                                      const FileLayout& layout) {
  std::optional<FileLayout> fetched_layout;  // Replaces `layout` after a conflict.
  // Set if the name leads to a file on another shard, whose blobs need a grant of that shard.
  std::optional<InodeId> remote_inode_id;
  LayoutConflictCounter layout_conflicts;
  for (int attempt_count = 1;; ++attempt_count) {
    const ShardId shard_id = remote_inode_id ? get_shard_id(*remote_inode_id)
                                             : context_.names.get_name_shard(link.directory_id, link.name);
    Result<StoredChunks> stored_chunks =
        co_await store_source(shard_id, fetched_layout ? *fetched_layout : layout, source);
    // `layout` is a hint, and may name a full pool that the policy no longer has.
    if (stored_chunks.has_error_code(ErrorCode::kNoSpace) && !fetched_layout) {
      RIDGE_CO_ASSIGN(fetched_layout, co_await fetch_put_layout(context_, credentials, link, options));
      if (!has_same_shape(*fetched_layout, layout)) continue;
    }
    RIDGE_CO_ASSIGN(StoredChunks chunks, std::move(stored_chunks));
    auto commit =
        remote_inode_id
            ? commit_by_inode(credentials, link, *remote_inode_id, source.size, std::move(chunks), options)
            : commit_by_name(credentials, link, source.size, std::move(chunks), options);
    Result<InodeReply> reply = co_await commit;
    if (reply && reply->is_written) co_return reply;
    if (reply) {
      RIDGE_CO_TRY(require_regular_file(reply->attributes));
      remote_inode_id = reply->attributes.inode_id;
      continue;
    }
    if (attempt_count >= kMaxCommitAttemptCount) co_return reply;
    const ErrorCode code = reply.error().code;
    if (code == ErrorCode::kStaleHandle && remote_inode_id) {
      remote_inode_id.reset();
    } else if (code == ErrorCode::kConflict) {
      RIDGE_CO_ASSIGN(FileLayout new_layout, co_await fetch_put_layout(context_, credentials, link, options));
      if (have_mirrors_changed(fetched_layout ? *fetched_layout : layout, new_layout)) {
        RIDGE_CO_TRY(layout_conflicts.count_conflict());
        --attempt_count;
      }
      fetched_layout = std::move(new_layout);
    } else if (!should_store_again(code)) {
      co_return reply;
    }
  }
}

Task<Result<StoredChunks>> FilePutter::store_source(ShardId shard_id, const FileLayout& layout,
                                                    const FileSource& source) {
  Upload upload{context_.write_path, shard_id, layout, source};
  TaskGroup group;
  std::vector<ChunkIndex> indexes = list_data_chunks(source);
  for (int attempt_count = 0; !indexes.empty();
       indexes = upload.remove_refused_chunks(*context_.caller.get_connection().get_map())) {
    if (++attempt_count > kMaxCommitAttemptCount) {
      co_return make_error(
          ErrorCode::kDataUnavailable,
          "a target became unavailable in each of {} upload attempts, so the destination was not changed",
          kMaxCommitAttemptCount);
    }
    const TimePoint start_time = get_time();
    for (const ChunkIndex index : indexes) {
      if (!upload.status) break;
      const ByteRange range = intersect_range(get_chunk_range(index), {0, source.size});
      Semaphore::Permit permit =
          co_await context_.put_budget.acquire(std::max(range.size(), kMinChargedBytes));
      if (index == indexes.back()) {
        co_await upload.store_chunk(range, std::move(permit));
      } else {
        group.spawn(upload.store_chunk(range, std::move(permit)));
      }
    }
    co_await group.join();
    RIDGE_CO_TRY(upload.status);
    if (get_time() - start_time >= kLongUploadTime)
      co_await with_timeout(kMapRefreshTimeout, context_.connection->refresh_map());
  }
  co_return std::move(upload.chunks);
}

Task<Result<InodeReply>> FilePutter::commit_by_name(const Credentials& credentials, const Link& link,
                                                    uint64_t size, StoredChunks chunks,
                                                    const PutOptions& options) {
  return context_.write_path.commit(CreateRequest{.header = {credentials},
                                                  .directory_id = link.directory_id,
                                                  .name = link.name,
                                                  .create_mode = options.create_mode,
                                                  .mode = options.mode,
                                                  .open = {.access = kWriteAccess},
                                                  .contents = FileWrite{.minimum_size = size},
                                                  .policy = options.policy,
                                                  .modification_time = options.modification_time},
                                    std::move(chunks));
}

Task<Result<InodeReply>> FilePutter::commit_by_inode(const Credentials& credentials, const Link& link,
                                                     InodeId inode_id, uint64_t size, StoredChunks chunks,
                                                     const PutOptions& options) {
  CommitWriteRequest request{.header = {credentials},
                             .inode_id = inode_id,
                             .write = {.should_truncate = true, .minimum_size = size},
                             .modification_time = options.modification_time,
                             .required_link = link};
  RIDGE_CO_ASSIGN(ChangeContentsReply reply,
                  co_await context_.write_path.commit(std::move(request), std::move(chunks)));
  co_return InodeReply{.attributes = reply.attributes, .layout = std::move(reply.layout), .is_written = true};
}

}  // namespace ridge
