// The part of FileWriter that keeps a failed save from being hidden.

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "client/file_writer.h"
#include "client/file_writer_change.h"

namespace ridge {
namespace {

constexpr Duration kGenerationQueryTimeout = 2s;
constexpr Duration kResendDelay = 1s;

// Removes from `write` each part that the shard has recorded.
Task<Result<ChangeContentsReply>> send_in_parts(ShardCaller& caller, const Credentials& credentials,
                                                InodeId inode_id, UnsavedWrite& write) {
  for (bool is_fenced = true;;) {
    const auto* end = write.ranges.cbegin() + std::min(write.ranges.size(), UnsavedWrite::kMaxRangeCount);
    const bool is_last = end == write.ranges.end();
    MarkUnsavedRequest request{
        .header = {credentials},
        .inode_id = inode_id,
        .write = {
            write.base_generation, {write.ranges.cbegin(), end}, is_last ? write.appended_byte_count : 0}};
    Result<ChangeContentsReply> reply =
        co_await caller.send_mutation(get_shard_id(inode_id), request, is_fenced);
    if (reply.has_error_code(ErrorCode::kIo) && request.header.required_incarnation != 0) {
      // The lock is lost, so the mark must spare what its later owners have saved.
      RIDGE_RECORD_BRANCH("failed save marked after the loss of a lock");
      is_fenced = false;
      if (!RIDGE_IS_BUG_PLANTED("mark-ignores-next-lock-owner")) {
        write.base_generation =
            std::min(write.base_generation, caller.get_lock_fences().get_locked_generation(inode_id));
      }
      continue;
    }
    if (!reply || is_last) co_return reply;
    write.ranges.erase(write.ranges.begin(), end);
  }
}

std::atomic<bool> has_any_writer_failed = false;

}  // namespace

bool FileWriter::has_any_failed() { return has_any_writer_failed; }

void FileWriter::Change::record_caller(uint64_t caller_id, ByteRange range) {
  if (std::ranges::count(caller_ids, caller_id) == 0) caller_ids.push_back(caller_id);
  if (caller_ids.size() == 1) return;
  if (caller_ranges.empty()) {
    for (const ByteRange earlier_range : buffer.get_ranges())
      caller_ranges.emplace_back(caller_ids.front(), earlier_range);
  }
  caller_ranges.emplace_back(caller_id, range);
}

RangeList FileWriter::Change::get_file_ranges() const {
  RangeList ranges = buffer.get_ranges();
  for (ByteRange& range : ranges) range = {base_offset + range.begin, base_offset + range.end};
  return ranges;
}

FileWriter::Caller FileWriter::add_caller(Credentials credentials, bool is_read_write) {
  caller_ids_.insert(++last_caller_id_);
  if (is_read_write) read_write_caller_ids_.insert(last_caller_id_);
  // A process that joins the users of a shared mapping relies on their stores.
  if (is_read_write && !discarded_store_ranges_.empty()) uninformed_caller_ids_.insert(last_caller_id_);
  return {std::move(credentials), last_caller_id_, failure_count_};
}

void FileWriter::remove_caller(const Caller& caller) {
  unsynced_ranges_.erase(caller.id);
  caller_ids_.erase(caller.id);
  mapping_caller_ids_.erase(caller.id);
  read_write_caller_ids_.erase(caller.id);
  accept_discarded_stores(caller);
  mark_unsaved_bytes(caller.id);
}

void FileWriter::record_mapping(const Caller& caller) {
  if (caller_ids_.contains(caller.id)) mapping_caller_ids_.insert(caller.id);
}

bool FileWriter::has_unreported_failure(const Caller& caller) const {
  return unreported_writes_.contains(caller.id) || mapping_reporter_ids_.contains(caller.id);
}

Status FileWriter::report_failure(const Caller& caller) {
  if (caller.initial_failure_count == failure_count_) return {};
  unreported_writes_.erase(caller.id);
  if (mapping_reporter_ids_.contains(caller.id)) {
    unreported_writes_.erase(kMappingCallerId);
    mapping_reporter_ids_.clear();
  }
  return last_failure_;
}

Status FileWriter::check_unsaved_range(ByteRange range) const {
  if (unreported_writes_.empty()) return {};
  RangeList ranges;
  for (const auto& [caller_id, unreported] : unreported_writes_)
    ranges = unite_ranges(ranges, intersect_ranges(unreported.write.ranges, {range}));
  return check_ranges_are_replaced(std::move(ranges), range);
}

Status FileWriter::check_discarded_stores(ByteRange range) const {
  if (discarded_store_ranges_.empty()) return {};
  return check_ranges_are_replaced(intersect_ranges(discarded_store_ranges_, {range}), range);
}

void FileWriter::accept_discarded_stores(const Caller& caller) {
  uninformed_caller_ids_.erase(caller.id);
  if (uninformed_caller_ids_.empty()) discarded_store_ranges_.clear();
}

Status FileWriter::check_ranges_are_replaced(RangeList ranges, ByteRange range) const {
  std::vector<BufferedExtent> extents;
  collect_extents(range, extents);
  for (const BufferedExtent& extent : extents)
    ranges = subtract_ranges(ranges, {{extent.offset, extent.offset + extent.bytes.size()}});
  if (ranges.empty()) return {};
  return Error{ErrorCode::kIo, last_failure_.message};
}

void FileWriter::record_unreported_writes() {
  absl::btree_map<uint64_t, UnreportedWrite> writes;
  Generation base_generation = attributes_.data_generation;
  const bool may_have_lost_other_lock = last_failure_.code == ErrorCode::kIo &&
                                        context_.caller.get_lock_fences().get_incarnation(inode_id_) == 0;
  const auto add_change = [&](const Change& change) {
    // The mark must spare what the later owners of a lock on another file have saved in this one.
    if (may_have_lost_other_lock && !change.lock_fences.empty())
      base_generation = std::min(base_generation, change.fenced_generation);
    const auto add_range = [&](uint64_t caller_id, ByteRange range) {
      UnsavedWrite& write = writes[caller_id].write;
      if (change.chunk_index)
        write.ranges.push_back({change.base_offset + range.begin, change.base_offset + range.end});
      else
        write.appended_byte_count += range.size();
    };
    for (const uint64_t caller_id : change.caller_ids) writes[caller_id].credentials = change.credentials;
    for (const auto& [caller_id, range] : change.caller_ranges) add_range(caller_id, range);
    if (change.caller_ids.size() != 1) return;
    for (const ByteRange range : change.buffer.get_ranges()) add_range(change.caller_ids.front(), range);
  };
  for (const auto& change : queue_) add_change(*change);
  for (const auto& [index, change] : open_chunks_) add_change(*change);
  if (open_append_) add_change(*open_append_);

  if (writes.contains(kMappingCallerId))
    mapping_reporter_ids_.insert(mapping_caller_ids_.begin(), mapping_caller_ids_.end());
  for (auto& [caller_id, unreported] : writes) {
    UnsavedWrite& write = unreported.write;
    write.base_generation = base_generation;
    unreported.credentials.lock_fences.clear();
    // A mapping's pages are accepted after a failure, so one caller can have many failures.
    const auto [begin, end] = unreported_writes_.equal_range(caller_id);
    if (begin != end && std::prev(end)->second.write.base_generation == write.base_generation) {
      const UnsavedWrite& earlier_write = std::prev(end)->second.write;
      write.ranges.insert(write.ranges.end(), earlier_write.ranges.begin(), earlier_write.ranges.end());
      write.appended_byte_count += earlier_write.appended_byte_count;
      unreported_writes_.erase(std::prev(end));
    }
    std::ranges::sort(write.ranges, {}, &ByteRange::begin);
    for (const ByteRange range : std::exchange(write.ranges, {})) append_range(write.ranges, range);
    if (caller_id == kMappingCallerId && !read_write_caller_ids_.empty()) {
      discarded_store_ranges_ = unite_ranges(discarded_store_ranges_, write.ranges);
      uninformed_caller_ids_ = read_write_caller_ids_;
    }
    unreported_writes_.emplace(caller_id, std::move(unreported));
  }
}

void FileWriter::supersede_unreported_writes(const RangeList& ranges, Generation generation) {
  discarded_store_ranges_ = subtract_ranges(discarded_store_ranges_, ranges);
  for (auto& [caller_id, unreported] : unreported_writes_) {
    UnsavedWrite& write = unreported.write;
    write.ranges = subtract_ranges(write.ranges, ranges);
    // No other client's save came between, so the mark needs no history of this change.
    if (generation == write.base_generation + 1) write.base_generation = generation;
  }
}

Task<Result<ChangeContentsReply>> FileWriter::run_truncation(Operation operation) {
  Result<ChangeContentsReply> reply = co_await operation();
  RIDGE_CO_TRY(reply);
  // The discarded appends preceded the truncation, which fixes their offsets.
  for (auto& [caller_id, unreported] : unreported_writes_) {
    UnsavedWrite& write = unreported.write;
    if (const uint64_t byte_count = std::exchange(write.appended_byte_count, 0); byte_count > 0)
      write.ranges = unite_ranges(write.ranges, {{attributes_.size, attributes_.size + byte_count}});
  }
  supersede_unreported_writes({{reply->attributes.size, UINT64_MAX}}, reply->attributes.data_generation);
  co_return reply;
}

Task<Result<ChangeContentsReply>> FileWriter::run_hole_punch(Operation operation, ByteRange range) {
  Result<ChangeContentsReply> reply = co_await operation();
  if (reply) supersede_unreported_writes({range}, reply->attributes.data_generation);
  co_return reply;
}

// Later bytes are discarded too, so that an append never lands after a gap.
Task<> FileWriter::discard_buffers(Error error) {
  const Credentials credentials = queue_.front()->credentials;
  if (context_.mapping_search) co_await context_.mapping_search(inode_id_);
  const auto current =
      co_await with_timeout(kGenerationQueryTimeout, context_.names.get_inode(credentials, inode_id_));
  if (current && *current) attributes_ = (*current)->attributes;

  ++failure_count_;
  has_any_writer_failed = true;
  last_failure_ = add_context(std::move(error), "buffered writes were not saved");
  record_unreported_writes();

  const uint64_t failed_sequence = queue_.front()->sequence;
  open_chunks_.clear();
  open_append_.reset();
  write_back_deadline_ = TimePoint::max();
  const bool was_closing = std::ranges::any_of(queue_, &Change::is_closing);
  std::erase_if(queue_, [](const auto& change) { return !change->operation; });
  const auto operation_count = static_cast<ptrdiff_t>(queue_.size());
  absl::btree_set<uint64_t> removed_caller_ids;
  for (const auto& [caller_id, unreported] : unreported_writes_) {
    if (caller_id == kMappingCallerId ? mapping_reporter_ids_.empty() : !caller_ids_.contains(caller_id))
      removed_caller_ids.insert(caller_id);
  }
  for (const uint64_t caller_id : removed_caller_ids) mark_unsaved_bytes(caller_id);
  // The marks take the position of the failed change, so that a flush waits for them.
  for (auto mark = queue_.begin() + operation_count; mark != queue_.end(); ++mark)
    (*mark)->sequence = failed_sequence;
  std::ranges::rotate(queue_, queue_.begin() + operation_count);
  if (was_closing) context_.retry_tasks.spawn(resend_truncation_end(shared_from_this(), credentials));
}

Task<Result<ChangeContentsReply>> FileWriter::send_truncation_end(Credentials credentials) {
  // It changes no contents, so a lost lock does not forbid it.
  credentials.lock_fences.clear();
  Result<ChangeContentsReply> reply = co_await context_.caller.call_mutation(
      get_shard_id(inode_id_),
      CommitWriteRequest{.header = make_header(credentials), .inode_id = inode_id_, .is_closing = true});
  if (!reply && is_shard_outage(reply.error().code))
    context_.retry_tasks.spawn(resend_truncation_end(shared_from_this(), std::move(credentials)));
  co_return reply;
}

// The request joins the queue once the shard answers, so that it cannot overtake a mark or a later
// truncation.
Task<> FileWriter::resend_truncation_end([[maybe_unused]] std::shared_ptr<FileWriter> self,
                                         Credentials credentials) {
  for (Backoff backoff(1ms, kResendDelay);; co_await backoff.wait()) {
    if (!unreported_writes_.empty()) continue;
    const auto reply = co_await context_.names.get_inode(credentials, inode_id_);
    if (reply || !is_shard_outage(reply.error().code)) break;
  }
  if (truncating_handle_count_ == 0)
    enqueue_operation(std::bind_front(&FileWriter::send_truncation_end, this, std::move(credentials)));
}

void FileWriter::mark_unsaved_bytes(uint64_t caller_id) {
  const bool is_last_reporter = mapping_reporter_ids_.erase(caller_id) > 0 && mapping_reporter_ids_.empty();
  mark_unreported_writes(caller_id);
  if (is_last_reporter) mark_unreported_writes(kMappingCallerId);
}

void FileWriter::mark_unreported_writes(uint64_t caller_id) {
  while (auto entry = unreported_writes_.extract(caller_id)) {
    auto& [credentials, write] = entry.mapped();
    const bool has_bytes = !write.ranges.empty() || write.appended_byte_count > 0;
    const Error error = add_context(last_failure_, fmt::format("inode {}", inode_id_));
    spdlog::error("{}; no call has reported this{}", error.message,
                  has_bytes ? ", so the bytes are marked as lost" : "");
    if (!context_.unreported_failure) context_.unreported_failure = error;
    if (!has_bytes) continue;
    enqueue_operation(
        std::bind_front(&FileWriter::send_unsaved_write, this, std::move(credentials), std::move(write)));
  }
}

void FileWriter::mark_unsaved_bytes() {
  mapping_reporter_ids_.clear();
  while (!unreported_writes_.empty()) mark_unreported_writes(unreported_writes_.begin()->first);
}

Task<Result<ChangeContentsReply>> FileWriter::send_unsaved_write(Credentials credentials,
                                                                 UnsavedWrite write) {
  if (RIDGE_IS_BUG_PLANTED("failed-save-not-marked")) co_return last_failure_;
  RIDGE_RECORD_BRANCH("failed save marked as lost");
  Result<ChangeContentsReply> reply = co_await send_in_parts(context_.caller, credentials, inode_id_, write);
  if (reply || reply.has_error_code(ErrorCode::kStaleHandle)) co_return reply;
  spdlog::error("cannot mark the unsaved bytes of inode {} as lost: {}", inode_id_, reply.error().message);
  if (is_shard_outage(reply.error().code)) {
    context_.retry_tasks.spawn(
        resend_unsaved_write(shared_from_this(), std::move(credentials), std::move(write)));
  }
  co_return reply;
}

// It runs outside the queue, which it would block for the whole outage. The base generation protects later
// saves.
Task<> FileWriter::resend_unsaved_write([[maybe_unused]] std::shared_ptr<FileWriter> self,
                                        Credentials credentials, UnsavedWrite write) {
  while (true) {
    co_await sleep_for(kResendDelay);
    const auto reply = co_await send_in_parts(context_.caller, credentials, inode_id_, write);
    if (reply || !is_shard_outage(reply.error().code)) co_return;
  }
}

}  // namespace ridge
