#include "client/file_writer.h"

#include <absl/cleanup/cleanup.h>

#include "base/simulation_hooks.h"
#include "client/file_writer_change.h"

namespace ridge {
namespace {

// The memory of a buffer's bookkeeping and of its requests in flight.
constexpr uint64_t kBufferOverheadBytes = 8 * kKiB;
// Reached only by overwriting buffered bytes.
constexpr uint64_t kMaxBufferMemoryBytes = 2 * kChunkSize;
// A buffer that grows by this much between two write-back checks belongs to a streaming writer.
constexpr uint64_t kMinStreamingGrowthBytes = kChunkSize / 8;
// So does one of this size whose writer waits for buffer space.
constexpr uint64_t kMinThrottledStreamBytes = 128 * kKiB;
// Separates the times of two writes, so that each buffer of one seal gets its own time in between.
constexpr Duration kMinWriteInterval = 1us;
// Of a write-back check that found an incomplete append.
constexpr Duration kWriteBackRetryDelay = 10ms;

Task<Result<ChangeContentsReply>> send_attribute_change(ShardCaller& caller, SetAttributesRequest request) {
  RIDGE_CO_ASSIGN(const InodeReply reply,
                  co_await caller.send_mutation(get_shard_id(request.inode_id), request));
  const AttributeChange& change = request.change;
  co_return ChangeContentsReply{.attributes = reply.attributes,
                                .is_invalidation_pending = reply.is_invalidation_pending &&
                                                           (change.size || change.changes_permissions())};
}

bool is_from_mapping(WriteSource source) {
  return source == WriteSource::kMapping || source == WriteSource::kLeasedMapping ||
         source == WriteSource::kTruncatedMapping;
}

// `inode_id` is read when the operation runs.
template <typename Request>
auto bind_mutation(ShardCaller& caller, const InodeId& inode_id, Request request) {
  return [&caller, &inode_id, request]() mutable {
    request.inode_id = inode_id;
    if constexpr (std::same_as<Request, SetAttributesRequest>)
      return send_attribute_change(caller, request);
    else
      return caller.call_mutation(get_shard_id(inode_id), request);
  };
}

}  // namespace

std::shared_ptr<FileWriter> FileWriter::attach_file(ClientContext& context, const Attributes& attributes,
                                                    const FileLayout& layout) {
  const auto entry = context.file_writers.find(attributes.inode_id);
  if (entry == context.file_writers.end()) return std::make_shared<FileWriter>(context, attributes, layout);
  FileWriter& writer = *entry->second;
  if (layout.layout_version > writer.layout_->layout_version)
    writer.layout_ = std::make_shared<FileLayout>(layout);
  Attributes observed_attributes = attributes;
  writer.apply_buffered_writes(observed_attributes);
  return writer.shared_from_this();
}

FileWriter::FileWriter(ClientContext& context, const Attributes& attributes, const FileLayout& layout)
    : context_(context),
      inode_id_(attributes.inode_id),
      attributes_(attributes),
      layout_(std::make_shared<FileLayout>(layout)) {
  context_.file_writers.emplace(inode_id_, this);
  context_.caller.add_open_reference(inode_id_);
}

FileWriter::~FileWriter() {
  context_.caller.remove_open_reference(inode_id_);
  context_.file_writers.erase(inode_id_);
}

void FileWriter::record_writer(uint32_t user_id) {
  if (!has_unsaved_changes() && recall_count_ <= finished_recall_count_) writer_user_ids_.clear();
  insert_user_id(writer_user_ids_, user_id);
}

Task<> FileWriter::wait_for_buffer_space(uint32_t user_id) {
  has_throttled_write_ |= context_.write_budget.is_exhausted(user_id);
  ++throttled_write_count_;
  const absl::Cleanup end_wait = [this] { --throttled_write_count_; };
  co_await context_.write_budget.wait_for_space(user_id);
}

Task<Status> FileWriter::write(const Caller& caller, uint64_t offset, ByteChain data, WriteSource source) {
  for (uint64_t position = 0; position < data.size();) {
    if (!is_leased(source)) co_await wait_for_buffer_space(caller.credentials.user_id);
    if (!is_from_mapping(source)) RIDGE_CO_TRY(return_failure(caller));
    const uint64_t length = std::min(data.size() - position, kChunkSize - (offset + position) % kChunkSize);
    const auto add_bytes = [&] {
      buffer_write(caller, offset + position, data.slice(position, length), source);
    };
    // A write that reaches the bytes of the append must follow them.
    if (is_append_incomplete() &&
        offset + position + length + incomplete_append_.size <= get_projected_size()) {
      run_before_incomplete_append(add_bytes);
    } else {
      add_bytes();
    }
    position += length;
  }
  co_return {};
}

void FileWriter::write_truncated_stores(const Caller& caller, uint64_t offset, const ByteChain& data,
                                        const RangeList& ranges) {
  run_before_incomplete_append([&] {
    seal_buffers();
    if (!is_size_check_queued_ || !queue_.back()->needs_size_check) {
      is_size_check_queued_ = true;
      enqueue_operation(std::bind_front(&FileWriter::run_size_check, this));
    }
    for (ByteRange range : ranges) {
      while (!range.empty()) {
        const uint64_t length = std::min(range.size(), kChunkSize - range.begin % kChunkSize);
        buffer_write(caller, range.begin, data.slice(range.begin - offset, length),
                     WriteSource::kTruncatedMapping);
        range.begin += length;
      }
    }
    seal_buffers();
  });
}

void FileWriter::buffer_write(const Caller& caller, uint64_t offset, const ByteChain& data,
                              WriteSource source) {
  select_lease(source);
  if (open_append_) seal_buffer(*open_append_);
  const ChunkIndex index = offset / kChunkSize;
  if (!open_chunks_.contains(index) &&
      open_chunks_.size() >= get_max_group_chunk_count(*layout_, kMaxBatchChunkCount))
    seal_buffers();
  if (open_chunks_.empty()) open_extent_count_ = 0;
  record_writer(caller.credentials.user_id);
  std::unique_ptr<Change>& slot = open_chunks_[index];
  if (!slot) slot = create_buffer(caller.credentials, index);
  add_to_buffer(caller, *slot, offset % kChunkSize, data, source);
}

Task<Status> FileWriter::append(const Caller& caller, ByteChain data, WriteSource source, bool is_continued) {
  if (data.empty()) co_return {};
  // The earlier parts may be what exhausts the budget.
  if (!is_leased(source) && !is_append_incomplete())
    co_await wait_for_buffer_space(caller.credentials.user_id);
  RIDGE_CO_TRY(return_failure(caller));
  record_writer(caller.credentials.user_id);
  if (!is_append_incomplete()) {
    select_lease(source);
    if (!open_append_) {
      seal_buffers();
      open_append_ = create_buffer(caller.credentials, std::nullopt);
    }
    if (is_continued) incomplete_append_ = {get_time() + kAppendPartTimeout, 0, caller};
  }
  incomplete_append_.size += data.size();
  if (!is_continued || RIDGE_IS_BUG_PLANTED("append-saved-between-parts")) {
    incomplete_append_.deadline = TimePoint::min();
    append_completed_.notify_all();
  }
  add_to_buffer(caller, *open_append_, open_append_->buffer.get_byte_count(), data);
  co_return {};
}

Task<> FileWriter::wait_for_complete_append() {
  while (is_append_incomplete()) co_await append_completed_.wait_until(incomplete_append_.deadline);
}

void FileWriter::run_before_incomplete_append(absl::FunctionRef<void()> action) {
  if (!is_append_incomplete() || RIDGE_IS_BUG_PLANTED("change-divides-append")) return action();
  RIDGE_RECORD_BRANCH("change moved before an incomplete append");
  const TimePoint deadline = std::exchange(incomplete_append_.deadline, TimePoint::min());
  const WriteSource source = has_open_leased_append() ? WriteSource::kLeasedCall : WriteSource::kCall;
  ExtentBuffer& buffer = open_append_->buffer;
  const uint64_t offset = buffer.get_byte_count() - incomplete_append_.size;
  const ByteChain parts = buffer.get_packed_data().slice(offset, incomplete_append_.size);
  open_extent_count_ -= buffer.get_extent_count();
  buffer.erase_range({offset, buffer.get_byte_count()});
  open_extent_count_ += buffer.get_extent_count();
  if (offset == 0) open_append_.reset();
  action();
  seal_buffers();
  select_lease(source);
  record_writer(incomplete_append_.caller.credentials.user_id);
  open_append_ = create_buffer(incomplete_append_.caller.credentials, std::nullopt);
  incomplete_append_.deadline = deadline;
  add_to_buffer(incomplete_append_.caller, *open_append_, 0, parts);
}

std::unique_ptr<FileWriter::Change> FileWriter::create_buffer(const Credentials& credentials,
                                                              std::optional<ChunkIndex> chunk_index) {
  auto change = std::make_unique<Change>();
  change->credentials = credentials;
  change->chunk_index = chunk_index;
  change->lease_incarnation = open_lease_incarnation_;
  change->base_offset = chunk_index ? get_chunk_range(*chunk_index).begin : get_projected_size();
  change->account.emplace(context_.write_budget, credentials.user_id, [this] { seal_for_budget(); });
  return change;
}

void FileWriter::seal_for_budget() {
  if (!is_append_incomplete()) return seal_buffers();
  // Its next part makes the budget consider it again.
  open_append_->account->mark_flushing();
}

void FileWriter::add_to_buffer(const Caller& caller, Change& change, uint64_t offset, const ByteChain& data,
                               WriteSource source) {
  const uint64_t caller_id = is_from_mapping(source) ? kMappingCallerId : caller.id;
  if (std::ranges::count(change.caller_ids, caller_id) == 0) change.caller_ids.push_back(caller_id);
  for (const uint32_t user_id : caller.user_ids) record_writer(user_id);
  if (is_from_mapping(source)) {
    change.needs_size_check = source == WriteSource::kTruncatedMapping;
    change.write_back_caller_id = caller.id;
    change.store_generation = std::max(attributes_.data_generation, read_generation_);
    for (const uint32_t user_id : mapping_user_ids_) record_writer(user_id);
  }
  if (caller.credentials.user_id != 0) change.credentials = caller.credentials;
  ExtentBuffer& buffer = change.buffer;
  last_write_time_ = std::max(get_runtime().get_wall_time(),
                              std::max(last_write_time_, attributes_.change_time) + kMinWriteInterval);
  if (buffer.get_byte_count() == 0) change.first_write_time = last_write_time_;
  change.last_write_time = last_write_time_;
  open_extent_count_ -= buffer.get_extent_count();
  buffer.write(offset, data);
  open_extent_count_ += buffer.get_extent_count();
  change.account->record_write(buffer.get_memory_bytes() + kBufferOverheadBytes);
  last_written_index_ = change.chunk_index;
  if (write_back_deadline_ == TimePoint::max()) {
    write_back_deadline_ = get_time() + context_.options.write_back_delay / 2;
    wake_committer();
  }
  // Each other buffer has an earlier write, so a commit of `change` alone would not be a prefix of the
  // writes.
  if (!is_append_incomplete() &&
      (change.base_offset % kChunkSize + buffer.get_byte_count() >= kChunkSize ||
       buffer.get_extent_count() >= kMaxLayerRangeCount || open_extent_count_ >= kMaxBatchRangeCount ||
       buffer.get_memory_bytes() >= kMaxBufferMemoryBytes))
    seal_buffers();
  context_.write_budget.flush_excess();
}

void FileWriter::seal_buffer(Change& change) {
  open_extent_count_ -= change.buffer.get_extent_count();
  change.sequence = ++queued_sequence_;
  change.account->mark_flushing();
  if (change.is_append()) {
    barrier_sequence_ = change.sequence;
    queue_.push_back(std::move(open_append_));
    append_completed_.notify_all();
    change.base_offset = get_projected_size() - change.buffer.get_byte_count();
  } else {
    queue_.push_back(std::move(open_chunks_.extract(*change.chunk_index).mapped()));
  }
  // Each commit must change the file's times, and the last one to the time that apply_buffered_writes()
  // reports.
  change.write_time = last_write_time_ - Duration(open_chunks_.size());
  if (open_chunks_.empty()) write_back_deadline_ = TimePoint::max();
  if (!change.needs_size_check) start_storing(change);
  wake_committer();
}

// The write-back check. It seals the buffers that existed at the previous check, except for those that a
// streaming writer is about to fill: a chunk that is stored in pieces has to be folded. It seals all
// earlier writes with them, so that a header is not saved before the records that it counts.
void FileWriter::seal_idle_buffers() {
  if (is_append_incomplete()) {
    write_back_deadline_ = get_time() + kWriteBackRetryDelay;
    return;
  }
  const bool is_throttled = std::exchange(has_throttled_write_, throttled_write_count_ > 0);
  std::vector<Change*> changes;
  if (open_append_) changes.push_back(open_append_.get());
  for (const auto& [index, change] : open_chunks_) changes.push_back(change.get());
  const auto is_idle = [&](Change* change) {
    const uint64_t byte_count = change->buffer.get_byte_count();
    const std::optional<uint64_t> previous_count = std::exchange(change->checked_byte_count, byte_count);
    // A recall waits for the throttled call, while the buffer space may depend on the recalling mount.
    if (has_open_leased_append() && previous_count == byte_count) return true;
    return previous_count && byte_count - *previous_count < kMinStreamingGrowthBytes &&
           (!is_throttled || byte_count < kMinThrottledStreamBytes ||
            change->chunk_index != last_written_index_);
  };
  WallTime sealed_until = WallTime::min();
  for (Change* change : changes) {
    if (is_idle(change)) sealed_until = std::max(sealed_until, change->last_write_time);
  }
  std::ranges::sort(changes, {}, &Change::first_write_time);
  for (const Change* change : changes) {
    if (change->first_write_time <= sealed_until)
      sealed_until = std::max(sealed_until, change->last_write_time);
  }
  std::erase_if(changes, [&](const Change* change) { return change->first_write_time > sealed_until; });
  std::ranges::sort(changes, {}, &Change::chunk_index);
  write_back_deadline_ = get_time() + context_.options.write_back_delay / 2;
  for (Change* change : changes) {
    change->is_grouped_with_next = change != changes.back();
    seal_buffer(*change);
  }
}

void FileWriter::seal_buffers() {
  if (open_append_) seal_buffer(*open_append_);
  while (!open_chunks_.empty()) {
    Change& change = *open_chunks_.begin()->second;
    change.is_grouped_with_next = open_chunks_.size() > 1;
    seal_buffer(change);
  }
}

std::shared_ptr<FileWriter::OperationResult> FileWriter::enqueue_operation(Operation operation) {
  auto result = std::make_shared<OperationResult>();
  run_before_incomplete_append([&] {
    seal_buffers();
    Change& change = *queue_.emplace_back(std::make_unique<Change>());
    barrier_sequence_ = change.sequence = ++queued_sequence_;
    change.operation = std::move(operation);
    change.operation_result = result;
  });
  wake_committer();
  return result;
}

Task<Result<Attributes>> FileWriter::run_in_order(uint32_t user_id, Operation operation) {
  // The append may have ended early, and then its bytes precede this call.
  if (is_append_incomplete()) co_await wait_for_complete_append();
  record_writer(user_id);
  const auto result = enqueue_operation(std::move(operation));
  co_await result->wait();
  if (result->get_value()) RIDGE_CO_TRY(co_await wait_for_invalidation());
  co_return result->get_value();
}

Task<Result<Attributes>> FileWriter::set_attributes(Credentials credentials, AttributeChange change) {
  const uint32_t user_id = credentials.user_id;
  Operation operation =
      bind_mutation(context_.caller, inode_id_,
                    SetAttributesRequest{.header = make_header(std::move(credentials)), .change = change});
  if (!change.size || change.is_extension_only) return run_in_order(user_id, std::move(operation));
  return run_in_order(user_id, std::bind_front(&FileWriter::run_truncation, this, std::move(operation)));
}

Task<Result<Attributes>> FileWriter::punch_hole(Credentials credentials, ByteRange range) {
  const uint32_t user_id = credentials.user_id;
  Operation operation =
      bind_mutation(context_.caller, inode_id_,
                    PunchHoleRequest{.header = make_header(std::move(credentials)), .range = range});
  return run_in_order(user_id,
                      std::bind_front(&FileWriter::run_hole_punch, this, std::move(operation), range));
}

Task<Result<Attributes>> FileWriter::begin_truncation(Credentials credentials) {
  ++truncating_handle_count_;
  const uint32_t user_id = credentials.user_id;
  Operation operation = bind_mutation(context_.caller, inode_id_,
                                      CommitWriteRequest{.header = make_header(std::move(credentials)),
                                                         .write = {.should_truncate = true},
                                                         .should_keep_snapshot = true});
  return run_in_order(user_id, std::bind_front(&FileWriter::run_truncation, this, std::move(operation)));
}

void FileWriter::end_truncation(const Credentials& credentials) {
  if (--truncating_handle_count_ > 0) return;
  run_before_incomplete_append([&] {
    seal_buffers();
    if (!queue_.empty() && !queue_.back()->operation && !queue_.back()->needs_size_check &&
        queue_.back()->sequence > sent_sequence_) {
      queue_.back()->is_closing = true;
      return;
    }
    enqueue_operation(std::bind_front(&FileWriter::send_truncation_end, this, credentials));
  });
}

Task<> FileWriter::wait_for_sequence(uint64_t sequence) {
  while (!queue_.empty() && queue_.front()->sequence <= sequence) co_await changes_finished_.wait();
}

Task<> FileWriter::flush() {
  // The flushes that arrive during an earlier one share the next blob and commit.
  co_await wait_for_sequence(flushed_sequence_);
  if (is_append_incomplete()) co_await wait_for_complete_append();
  seal_buffers();
  flushed_sequence_ = queued_sequence_;
  co_await wait_for_sequence(flushed_sequence_);
}

Task<> FileWriter::publish_changes([[maybe_unused]] std::shared_ptr<FileWriter> self) {
  co_await flush();
  std::ignore = co_await wait_for_invalidation();
}

Task<Status> FileWriter::wait_for_invalidation() {
  const uint64_t recall_count = recall_count_;
  if (recall_count <= finished_recall_count_) co_return {};
  const Result<EmptyReply> reply = co_await context_.caller.call_read(
      get_shard_id(inode_id_), WaitForInvalidationRequest{.inode_id = inode_id_});
  if (!reply)
    co_return add_context(reply.error(), "the change is saved, but other mounts may not see it yet");
  finished_recall_count_ = std::max(finished_recall_count_, recall_count);
  co_return {};
}

Task<Status> FileWriter::sync(const Caller& caller, bool is_reported, SyncCall call) {
  co_await flush();
  const Status invalidation = co_await wait_for_invalidation();
  RIDGE_CO_TRY(is_reported ? return_failure(caller) : check_failure(caller));
  RIDGE_CO_TRY(check_failure_notice(caller, is_reported, call.kind));
  RIDGE_CO_TRY(invalidation);
  co_return co_await confirm_commits(caller, call);
}

uint64_t FileWriter::get_buffered_end_offset() const {
  const auto get_end_offset = [](const Change& change) {
    return change.chunk_index && !change.needs_size_check
               ? change.base_offset + change.buffer.get_end_offset()
               : 0;
  };
  uint64_t end_offset = open_chunks_.empty() ? 0 : get_end_offset(*open_chunks_.rbegin()->second);
  for (const auto& change : queue_) end_offset = std::max(end_offset, get_end_offset(*change));
  return end_offset;
}

// Returns the size after all buffered bytes are committed, unless someone else changes the file first.
uint64_t FileWriter::get_projected_size() const {
  uint64_t size = attributes_.size;
  const auto apply_change = [&size](const Change& change) {
    if (change.needs_size_check) return;
    const uint64_t end_offset = change.buffer.get_end_offset();
    size = change.chunk_index ? std::max(size, change.base_offset + end_offset) : size + end_offset;
  };
  for (const auto& change : queue_) apply_change(*change);
  if (open_append_) apply_change(*open_append_);
  if (!open_chunks_.empty()) apply_change(*open_chunks_.rbegin()->second);
  return size;
}

Task<Status> FileWriter::detect_rollback(const Attributes& observed_attributes) {
  const Generation known_generation = attributes_.data_generation;
  if (observed_attributes.data_generation >= known_generation) co_return {};
  // Unlike the observed one, this request cannot precede the commit of `known_generation`.
  const Result<InodeReply> reply =
      co_await context_.caller.call_read(get_shard_id(inode_id_), GetInodeRequest{.inode_id = inode_id_});
  if (!reply.has_error_code(ErrorCode::kStaleHandle)) RIDGE_CO_TRY(reply);
  // If the file was deleted meanwhile, only `observed_attributes` are known to have been valid.
  const Attributes& attributes = reply ? reply->attributes : observed_attributes;
  if (attributes.data_generation < known_generation && attributes_.data_generation == known_generation)
    attributes_ = attributes;
  co_return {};
}

Task<Status> FileWriter::wait_for_concurrent_commit(const Attributes& attributes) {
  RIDGE_CO_TRY(co_await detect_rollback(attributes));
  if (is_commit_in_flight_ && attributes.data_generation > attributes_.data_generation)
    co_await changes_finished_.wait();
  // A commit that is in flight now was sent after `attributes` were read.
  if (attributes.data_generation > attributes_.data_generation) attributes_ = attributes;
  co_return {};
}

void FileWriter::apply_buffered_writes(Attributes& attributes) {
  if (attributes.data_generation < attributes_.data_generation) {
    // A commit finished while the request for `attributes` was in flight.
    attributes.size = attributes_.size;
    attributes.modification_time = attributes_.modification_time;
    attributes.change_time = attributes_.change_time;
    attributes.allocated_bytes = attributes_.allocated_bytes;
    attributes.data_generation = attributes_.data_generation;
    attributes.modification_count = attributes_.modification_count;
  } else if (!is_commit_in_flight_) {
    attributes_ = attributes;
  }
  const bool has_queued_bytes =
      std::ranges::any_of(queue_, [](const auto& change) { return !change->operation; });
  if (!has_queued_bytes && open_chunks_.empty() && !open_append_) return;
  attributes.size = std::max(attributes.size, get_projected_size());
  apply_write_time(last_write_time_, attributes);
  // Programs such as cp and tar treat a file without blocks as one hole.
  uint64_t allocated_bytes =
      attributes.allocated_bytes + (open_append_ ? open_append_->buffer.get_byte_count() : 0);
  for (const auto& change : queue_) allocated_bytes += change->buffer.get_byte_count();
  for (const auto& [index, change] : open_chunks_) allocated_bytes += change->buffer.get_byte_count();
  attributes.allocated_bytes = std::min(allocated_bytes, attributes.size);
}

}  // namespace ridge
