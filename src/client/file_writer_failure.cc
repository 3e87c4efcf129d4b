// The part of FileWriter that keeps a failed save from being hidden.

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "client/file_writer.h"
#include "client/file_writer_change.h"

namespace ridge {
namespace {

constexpr Duration kGenerationQueryTimeout = 2s;
constexpr Duration kResendDelay = 1s;

bool is_outage(ErrorCode code) {
  return code == ErrorCode::kTimeout || code == ErrorCode::kUnreachable || code == ErrorCode::kNotLeader ||
         code == ErrorCode::kBusy || code == ErrorCode::kSessionExpired;
}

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

}  // namespace

FileWriter::Caller FileWriter::add_caller(Credentials credentials) {
  caller_ids_.insert(++last_caller_id_);
  return {std::move(credentials), last_caller_id_, failure_count_};
}

void FileWriter::remove_caller(const Caller& caller) {
  caller_ids_.erase(caller.id);
  if (has_unreported_failure(caller)) mark_unsaved_bytes();
}

Status FileWriter::report_failure(const Caller& caller) {
  if (caller.initial_failure_count == failure_count_) return {};
  uninformed_caller_ids_.erase(caller.id);
  if (uninformed_caller_ids_.empty()) unsaved_write_ = {};
  return last_failure_;
}

Status FileWriter::check_unsaved_range(ByteRange range) const {
  if (intersect_ranges(unsaved_write_.ranges, {range}).empty()) return {};
  return Error{ErrorCode::kIo, last_failure_.message};
}

// Later bytes are discarded too, so that an append never lands after a gap.
Task<> FileWriter::discard_buffers(Error error) {
  const Credentials credentials = queue_.front()->credentials;
  const auto current =
      co_await with_timeout(kGenerationQueryTimeout, context_.names.get_inode(credentials, inode_id_));
  if (current && *current) attributes_ = (*current)->attributes;

  ++failure_count_;
  last_failure_ = add_context(std::move(error), "buffered writes were not saved");
  unsaved_credentials_ = credentials;
  unsaved_write_.base_generation = attributes_.data_generation;
  std::vector<ByteRange> ranges(unsaved_write_.ranges.begin(), unsaved_write_.ranges.end());
  const auto add_change = [&](const Change& change) {
    uninformed_caller_ids_.insert(change.caller_ids.begin(), change.caller_ids.end());
    if (!change.chunk_index) {
      unsaved_write_.appended_byte_count += change.buffer.get_byte_count();
      return;
    }
    for (const ByteRange range : change.buffer.get_ranges())
      ranges.push_back({change.base_offset + range.begin, change.base_offset + range.end});
  };
  for (const auto& change : queue_) add_change(*change);
  for (const auto& [index, change] : open_chunks_) add_change(*change);
  if (open_append_) add_change(*open_append_);
  std::ranges::sort(ranges, {}, &ByteRange::begin);
  unsaved_write_.ranges.clear();
  for (const ByteRange range : ranges) append_range(unsaved_write_.ranges, range);

  const uint64_t failed_sequence = queue_.front()->sequence;
  open_chunks_.clear();
  open_append_.reset();
  write_back_deadline_ = TimePoint::max();
  std::erase_if(queue_, [](const auto& change) { return !change->operation; });
  if (std::ranges::includes(caller_ids_, uninformed_caller_ids_)) co_return;
  // The mark takes the position of the failed change, so that a flush waits for it.
  mark_unsaved_bytes();
  queue_.back()->sequence = failed_sequence;
  std::ranges::rotate(queue_, queue_.end() - 1);
}

void FileWriter::mark_unsaved_bytes() {
  if (uninformed_caller_ids_.empty()) return;
  uninformed_caller_ids_.clear();
  const Error error = add_context(last_failure_, fmt::format("inode {}", inode_id_));
  spdlog::error("{}; no call has reported this, so the bytes are marked as lost", error.message);
  if (!context_.unreported_failure) context_.unreported_failure = error;
  enqueue_operation(std::bind_front(&FileWriter::send_unsaved_write, this, unsaved_credentials_,
                                    std::exchange(unsaved_write_, {})));
}

Task<Result<ChangeContentsReply>> FileWriter::send_unsaved_write(Credentials credentials,
                                                                 UnsavedWrite write) {
  if (RIDGE_IS_BUG_PLANTED("failed-save-not-marked")) co_return last_failure_;
  RIDGE_RECORD_BRANCH("failed save marked as lost");
  Result<ChangeContentsReply> reply = co_await send_in_parts(context_.caller, credentials, inode_id_, write);
  if (reply || reply.has_error_code(ErrorCode::kStaleHandle)) co_return reply;
  spdlog::error("cannot mark the unsaved bytes of inode {} as lost: {}", inode_id_, reply.error().message);
  if (is_outage(reply.error().code)) {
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
    if (reply || !is_outage(reply.error().code)) co_return;
  }
}

}  // namespace ridge
