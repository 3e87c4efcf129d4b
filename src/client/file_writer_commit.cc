// The background half of FileWriter: storing the blobs of sealed buffers, and committing the queue.

#include <absl/container/flat_hash_set.h>

#include "client/file_writer.h"
#include "client/file_writer_change.h"

namespace ridge {
namespace {

// An append conflicts only when another one succeeded, so it may try for much longer than other changes.
constexpr int kMaxAppendAttemptCount = 1000;
constexpr Duration kMaxConflictDelay = 20ms;

size_t count_blobs(const ChunkWrite& chunk) {
  size_t blob_count = get_stripe_width(chunk.layer);
  for (const Layer& layer : chunk.extra_layers) blob_count += get_stripe_width(layer);
  return blob_count;
}

// Cuts `buffer`, whose offset 0 is at `base_offset` in the file, at chunk boundaries.
std::vector<ChunkData> cut_chunks(const ExtentBuffer& buffer, uint64_t base_offset) {
  const ByteChain data = buffer.get_packed_data();
  RangeList file_ranges = buffer.get_ranges();
  for (ByteRange& range : file_ranges) range = {range.begin + base_offset, range.end + base_offset};

  std::vector<ChunkData> chunks;
  uint64_t position = 0;
  for (ChunkIndex index = base_offset / kChunkSize; position < data.size(); ++index) {
    const ByteRange chunk_range = get_chunk_range(index);
    RangeList ranges = intersect_ranges(file_ranges, {chunk_range});
    for (ByteRange& range : ranges) range = {range.begin - chunk_range.begin, range.end - chunk_range.begin};
    const uint64_t byte_count = count_bytes(ranges);
    chunks.push_back({index, std::move(ranges), data.slice(position, byte_count)});
    position += byte_count;
  }
  return chunks;
}

Result<StoredChunks> collect_values(std::vector<Result<std::unique_ptr<StoredChunk>>> results) {
  StoredChunks chunks;
  for (auto& result : results) {
    RIDGE_ASSIGN(chunks.emplace_back(), std::move(result));
  }
  return chunks;
}

}  // namespace

void FileWriter::wake_committer() {
  work_available_.notify_all();
  if (!std::exchange(is_committer_running_, true)) context_.tasks.spawn(run_committer(shared_from_this()));
}

// `self` keeps the writer alive after its last handle is destroyed.
Task<> FileWriter::run_committer([[maybe_unused]] std::shared_ptr<FileWriter> self) {
  // Lets the caller of wake_committer() finish its changes to the queue.
  co_await yield_now();
  while (!queue_.empty() || write_back_deadline_ != TimePoint::max()) {
    if (get_time() >= write_back_deadline_) seal_idle_buffers();
    if (queue_.empty()) {
      co_await work_available_.wait_until(write_back_deadline_);
      continue;
    }
    if (queue_.front()->operation) {
      co_await run_first_operation();
    } else if (const Status status = co_await commit_batch(co_await wait_for_batch()); !status) {
      co_await discard_buffers(status.error());
      if (context_.discard_handler) context_.discard_handler(inode_id_);
    }
    if (growth_.get_byte_count() > 0) record_growth();
    changes_finished_.notify_all();
  }
  is_committer_running_ = false;
}

Task<> FileWriter::run_first_operation() {
  Change& change = *queue_.front();
  is_commit_in_flight_ = true;
  Result<ChangeContentsReply> reply = co_await change.operation();
  // Each operation is idempotent, so it is repeated although the first attempt may have taken effect.
  while (reply.has_error_code(ErrorCode::kSessionExpired) &&
         ++change.attempt_count < kMaxCommitAttemptCount) {
    reply = co_await change.operation();
  }
  is_commit_in_flight_ = false;
  if (reply) {
    change.operation_result->set_value(reply->attributes);
    record_reply(std::move(*reply));
  } else {
    change.operation_result->set_value(reply.error());
  }
  queue_.pop_front();
}

// The request follows the stores, so its size includes each extension that preceded one of them.
Task<Result<ChangeContentsReply>> FileWriter::run_size_check() {
  is_size_check_queued_ = false;
  const Result<InodeReply> reply =
      co_await context_.caller.call_read(get_shard_id(inode_id_), GetInodeRequest{.inode_id = inode_id_});
  const uint64_t size = reply ? reply->attributes.size : UINT64_MAX;
  std::vector<Change*> kept_changes;
  for (size_t index = 1; index < queue_.size() && queue_[index]->needs_size_check; ++index) {
    Change& change = *queue_[index];
    change.needs_size_check = change.is_grouped_with_next = false;
    change.buffer.erase_range({size - std::min(size, change.base_offset), UINT64_MAX});
    if (change.buffer.get_byte_count() > 0) kept_changes.push_back(&change);
  }
  std::erase_if(
      queue_, [](const auto& change) { return !change->operation && change->buffer.get_byte_count() == 0; });
  for (Change* change : kept_changes) start_storing(*change);
  co_return ChangeContentsReply{.attributes = attributes_};
}

void FileWriter::start_storing(Change& change) {
  change.stored_chunks.reset();
  change.store_time = get_time();
  change.store_task.spawn(store_blobs(change));
}

Task<> FileWriter::store_blobs(Change& change) {
  // Only a commit frees the space of overwritten bytes, so later versions must not take the space that it
  // needs. A batch never has two changes of one chunk, so it does not wait for this one.
  const auto is_overwritten = [&](const std::unique_ptr<Change>& other) {
    return other->sequence < change.sequence && other->chunk_index &&
           other->chunk_index == change.chunk_index &&
           !intersect_ranges(other->buffer.get_ranges(), change.buffer.get_ranges()).empty();
  };
  if (const auto other = std::find_if(queue_.rbegin(), queue_.rend(), is_overwritten);
      other != queue_.rend()) {
    co_await wait_for_sequence((*other)->sequence);
    change.store_time = get_time();
  }
  const std::shared_ptr<const FileLayout> layout = layout_;
  std::vector<Task<Result<std::unique_ptr<StoredChunk>>>> tasks;
  for (ChunkData& chunk : cut_chunks(change.buffer, change.base_offset)) {
    tasks.push_back(context_.write_path.store_chunk(get_shard_id(inode_id_), *layout, std::move(chunk)));
  }
  change.stored_chunks = collect_values(co_await when_all(std::move(tasks)));
  work_available_.notify_all();
}

// Returns how many changes at the front of the queue go into the next commit. Their stores have ended.
Task<size_t> FileWriter::wait_for_batch() {
  absl::flat_hash_set<ChunkIndex> chunk_indexes;
  size_t blob_count = 0;
  size_t range_count = 0;
  size_t change_count = 0;
  size_t group_end_index = 0;
  for (; change_count < std::min(queue_.size(), kMaxBatchChunkCount); ++change_count) {
    const Change& change = *queue_[change_count];
    if (change_count > 0) {
      if (!change.chunk_index || chunk_indexes.contains(*change.chunk_index)) break;
      if (change.lease_incarnation != queue_.front()->lease_incarnation) break;
      if (!change.stored_chunks && !queue_[change_count - 1]->is_grouped_with_next) break;
    }
    while (!change.stored_chunks) co_await work_available_.wait();
    if (change.is_append() || change.stored_chunks->has_error()) co_return change_count + 1;
    const ChunkWrite& chunk = (*change.stored_chunks)->front()->upload.get_shape();
    blob_count += count_blobs(chunk);
    range_count += chunk.layer.ranges.size();
    // A group is never divided. One that has outgrown a commit, after a change to immediate sync, fails.
    if ((blob_count > kMaxCommitBlobCount && group_end_index > 0) || range_count > kMaxBatchRangeCount) break;
    chunk_indexes.insert(chunk.index);
    if (!change.is_grouped_with_next) group_end_index = change_count + 1;
  }
  co_return group_end_index > 0 ? group_end_index : change_count;
}

// Succeeds if the changes are committed, or are being stored again for another attempt.
Task<Status> FileWriter::commit_batch(size_t change_count) {
  const Change& first_change = *queue_.front();
  CommitWriteRequest request{.header = make_header(first_change.credentials), .inode_id = inode_id_};
  if (first_change.is_append()) request.write.assumed_append_offset = first_change.base_offset;
  request.lease_incarnation = first_change.lease_incarnation;
  request.lease_version = lease_version_;
  StoredChunks chunks;
  for (size_t index = 0; index < change_count; ++index) {
    Change& change = *queue_[index];
    RIDGE_CO_TRY(*change.stored_chunks);
    std::ranges::move(**change.stored_chunks, std::back_inserter(chunks));
    // The set-id bits stay only if root wrote all the bytes.
    if (request.header.credentials.user_id == 0) request.header.credentials = change.credentials;
    request.is_closing |= change.is_closing;
    request.write_time = change.write_time;
    sent_sequence_ = std::max(sent_sequence_, change.sequence);
  }

  const TimePoint send_time = get_time();
  is_commit_in_flight_ = true;
  auto reply = co_await context_.write_path.commit(std::move(request), std::move(chunks));
  Status status;
  if (reply) {
    if (first_change.lease_incarnation != 0) lease_version_ = get_content_version(reply->attributes);
    // The shard may have moved an append.
    if (first_change.is_append())
      queue_.front()->base_offset = reply->attributes.size - first_change.buffer.get_byte_count();
    record_restores(reply->layout.discarded_generations);
    for (size_t index = 0; index < change_count; ++index)
      record_unsynced_ranges(*queue_[index], reply->attributes.data_generation);
    if (reply->is_intact) intact_time_ = send_time;
    const bool has_discarded_bytes = !unreported_.ranges.empty() || !discarded_store_ranges_.empty();
    for (size_t index = 0; index < change_count && has_discarded_bytes; ++index)
      supersede_discarded_ranges(queue_[index]->get_file_ranges());
    record_reply(std::move(*reply));
    queue_.erase(queue_.begin(), queue_.begin() + static_cast<ptrdiff_t>(change_count));
  } else {
    status = co_await prepare_retry(change_count, reply.error());
  }
  is_commit_in_flight_ = false;
  co_return status;
}

Task<Status> FileWriter::prepare_retry(size_t change_count, Error error) {
  Change& first_change = *queue_.front();
  const bool is_outcome_unknown = error.code == ErrorCode::kSessionExpired;
  if (!should_store_again(error.code)) co_return error;
  const int max_attempt_count = first_change.is_append() ? kMaxAppendAttemptCount : kMaxCommitAttemptCount;
  if (++first_change.attempt_count >= max_attempt_count) co_return error;

  if (first_change.is_append() || error.code == ErrorCode::kConflict) {
    if (first_change.attempt_count > 1) co_await sleep_for(get_random_duration(0ms, kMaxConflictDelay));
    RIDGE_CO_ASSIGN(GetLayoutReply current,
                    co_await context_.fetch_layout(first_change.credentials, inode_id_));
    // Unlike a write at an offset, an append must not be repeated if it may have been applied.
    if (is_outcome_unknown && current.attributes.data_generation != attributes_.data_generation) {
      co_return add_context(error, "the append may or may not have been applied");
    }
    if (have_mirrors_changed(*layout_, *current.layout)) first_change.attempt_count = 0;
    attributes_ = current.attributes;
    layout_ = std::make_shared<FileLayout>(std::move(*current.layout));
    if (first_change.is_append()) first_change.base_offset = attributes_.size;
  }
  for (size_t index = 0; index < change_count; ++index) start_storing(*queue_[index]);
  co_return {};
}

void FileWriter::record_reply(ChangeContentsReply reply) {
  if (reply.attributes.data_generation != attributes_.data_generation) {
    written_generation_ = reply.attributes.data_generation;
  }
  if (reply.is_invalidation_pending) ++recall_count_;
  attributes_ = reply.attributes;
  // A change of attributes returns no layout.
  if (reply.layout.mirrors.empty()) return;
  if (!has_stale_mirror(reply.layout)) synchronized_generation_ = reply.layout.data_generation;
  layout_ = std::make_shared<FileLayout>(std::move(reply.layout));
}

}  // namespace ridge
