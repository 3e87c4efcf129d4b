// The part of FileWriter that keeps a failed save from being hidden.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "client/file_writer.h"
#include "client/file_writer_change.h"

namespace ridge {
namespace {

constexpr Duration kGenerationQueryTimeout = 2s;
constexpr Duration kResendDelay = 1s;

std::atomic<bool> has_any_writer_failed = false;

}  // namespace

bool FileWriter::has_any_failed() { return has_any_writer_failed; }

RangeList FileWriter::Change::get_file_ranges() const {
  RangeList ranges = buffer.get_ranges();
  for (ByteRange& range : ranges) range = {base_offset + range.begin, base_offset + range.end};
  return ranges;
}

FileWriter::Caller FileWriter::add_caller(Credentials credentials, bool is_read_write) {
  caller_ids_.emplace(++last_caller_id_, credentials.user_id);
  if (is_read_write) {
    read_write_caller_ids_.insert(last_caller_id_);
    insert_user_id(mapping_user_ids_, credentials.user_id);
  }
  if (unreported_.is_pending()) unreported_.later_caller_ids.insert(last_caller_id_);
  // A process that joins the users of a shared mapping relies on their stores.
  if (is_read_write && !discarded_store_ranges_.empty()) uninformed_caller_ids_.insert(last_caller_id_);
  return {std::move(credentials), last_caller_id_, failure_count_};
}

void FileWriter::remove_caller(const Caller& caller) {
  unsynced_ranges_.erase(caller.id);
  unreported_.later_caller_ids.erase(caller.id);
  for (auto* ids : {&failed_caller_ids_, &sync_notice_ids_, &release_notice_ids_}) ids->erase(caller.id);
  caller_ids_.erase(caller.id);
  read_write_caller_ids_.erase(caller.id);
  if (read_write_caller_ids_.empty()) {
    unsynced_ranges_.erase(kMappingCallerId);
    unsynced_ranges_.erase(kDirtyPageCallerId);
  }
  accept_discarded_stores(caller);
  flag_removed_callers();
}

void FileWriter::add_caller_user(Caller& caller, uint32_t user_id) {
  insert_user_id(caller.user_ids, user_id);
  if (read_write_caller_ids_.contains(caller.id)) insert_user_id(mapping_user_ids_, user_id);
}

bool FileWriter::has_caller(uint32_t user_id) const {
  return std::ranges::count(caller_ids_ | std::views::values, user_id) > 0;
}

bool FileWriter::has_unreported_failure(const Caller& caller) const {
  return unreported_.writer_ids.contains(caller.id) || unreported_.store_reporter_ids.contains(caller.id);
}

Status FileWriter::check_failure(const Caller& caller) const {
  if (caller.initial_failure_count == failure_count_ ||
      (caller.is_of_mount && !failed_caller_ids_.contains(caller.id)))
    return {};
  return last_failure_;
}

Status FileWriter::return_failure(const Caller& caller) {
  const Status status = check_failure(caller);
  return status || caller.is_of_mount ? status : report_failure(caller);
}

Status FileWriter::check_failure_notice(const Caller& caller, bool is_reported, SyncKind kind) {
  if (kind == SyncKind::kSync) {
    if (!sync_notice_ids_.contains(caller.id) && !unreported_.later_caller_ids.contains(caller.id)) return {};
    if (is_reported) record_sync_error(caller);
    return last_failure_;
  }
  // The save that a write begins answers only for that caller's bytes.
  const bool is_release = kind == SyncKind::kClose || !is_reported;
  return is_release && release_notice_ids_.contains(caller.id) ? Status(last_failure_) : Status();
}

void FileWriter::record_sync_error(const Caller& caller) {
  for (auto* ids : {&sync_notice_ids_, &release_notice_ids_, &unreported_.later_caller_ids})
    ids->erase(caller.id);
}

Status FileWriter::report_failure(const Caller& caller) {
  if (check_failure(caller))
    return release_notice_ids_.erase(caller.id) > 0 ? Status(last_failure_) : Status();
  if (!has_unreported_failure(caller)) return last_failure_;
  unreported_.writer_ids.erase(caller.id);
  if (unreported_.store_reporter_ids.contains(caller.id)) {
    unreported_.store_reporter_ids.clear();
    unreported_.store_flag = FailedSave::kNone;
  }
  if (!unreported_.is_pending()) {
    unreported_ = {};
    release_notice_ids_.clear();
  }
  return last_failure_;
}

Status FileWriter::check_unsaved_range(const Caller& caller, ByteRange range) const {
  const bool is_flagged = unreported_.queued_flag >= std::max(FailedSave::kWrites, unreported_.store_flag);
  if (unreported_.ranges.empty() || (is_flagged && !has_unreported_failure(caller))) return {};
  return check_ranges_are_replaced(intersect_ranges(unreported_.ranges, {range}), range);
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

void FileWriter::supersede_discarded_ranges(const RangeList& ranges) {
  discarded_store_ranges_ = subtract_ranges(discarded_store_ranges_, ranges);
  unreported_.ranges = subtract_ranges(unreported_.ranges, ranges);
}

Task<Result<ChangeContentsReply>> FileWriter::run_truncation(Operation operation) {
  Result<ChangeContentsReply> reply = co_await operation();
  RIDGE_CO_TRY(reply);
  remove_unsynced_range({reply->attributes.size, UINT64_MAX});
  if (queue_.front()->precedes_discarded_bytes) co_return reply;
  const bool is_replacement = reply->attributes.size <= kMaxReplacingTruncationSize;
  supersede_discarded_ranges({{is_replacement ? 0 : reply->attributes.size, UINT64_MAX}});
  if (is_replacement) unreported_ = {};
  co_return reply;
}

Task<Result<ChangeContentsReply>> FileWriter::run_hole_punch(Operation operation, ByteRange range) {
  Result<ChangeContentsReply> reply = co_await operation();
  RIDGE_CO_TRY(reply);
  remove_unsynced_range(range);
  if (!queue_.front()->precedes_discarded_bytes) supersede_discarded_ranges({range});
  co_return reply;
}

void FileWriter::record_discarded_change(const Change& change) {
  const RangeList ranges = change.get_file_ranges();
  unreported_.ranges = unite_ranges(unreported_.ranges, ranges);
  for (const uint64_t caller_id : change.caller_ids) {
    unreported_.credentials = change.credentials;
    if (caller_id != kMappingCallerId) {
      unreported_.writer_ids.insert(caller_id);
      unreported_.has_discarded_calls = true;
      if (caller_ids_.contains(caller_id)) failed_caller_ids_.insert(caller_id);
      continue;
    }
    failed_caller_ids_.insert(read_write_caller_ids_.begin(), read_write_caller_ids_.end());
    if (caller_ids_.contains(change.write_back_caller_id))
      failed_caller_ids_.insert(change.write_back_caller_id);
    // This writer's finished changes preceded the stores.
    unreported_.store_generation =
        std::max({unreported_.store_generation, change.store_generation, written_generation_});
    // The refused stores of an earlier lock owner must not block the reads of what a later one has saved.
    const bool has_later_owner =
        last_failure_.code == ErrorCode::kIo &&
        attributes_.data_generation > std::max(initial_generation_, written_generation_) &&
        !RIDGE_IS_BUG_PLANTED("flag-ignores-next-lock-owner");
    unreported_.has_unfenced_stores |= last_failure_.code != ErrorCode::kIo;
    unreported_.store_flag =
        std::max(unreported_.store_flag, has_later_owner ? FailedSave::kWrites : FailedSave::kMappedStores);
    unreported_.store_reporter_ids = uninformed_caller_ids_ = read_write_caller_ids_;
    // If it is already removed, the flag must not wait for the end of an idle caller.
    unreported_.store_reporter_ids.insert(change.write_back_caller_id);
    if (!read_write_caller_ids_.empty())
      discarded_store_ranges_ = unite_ranges(discarded_store_ranges_, ranges);
  }
}

// Later bytes are discarded too, so that an append never lands after a gap.
Task<> FileWriter::discard_buffers(Error error) {
  const Credentials credentials = queue_.front()->credentials;
  const auto current =
      co_await with_timeout(kGenerationQueryTimeout, context_.names.get_inode(credentials, inode_id_));
  unreported_.generation.reset();
  if (current && *current) {
    attributes_ = (*current)->attributes;
    unreported_.generation = attributes_.data_generation;
  }

  ++failure_count_;
  has_any_writer_failed = true;
  last_failure_ = add_context(std::move(error), "buffered writes were not saved");
  unreported_.queued_flag = FailedSave::kNone;
  for (const uint64_t caller_id : caller_ids_ | std::views::keys) {
    sync_notice_ids_.insert(caller_id);
    release_notice_ids_.insert(caller_id);
  }
  for (const auto& change : queue_) record_discarded_change(*change);
  for (const auto& [index, change] : open_chunks_) record_discarded_change(*change);
  if (open_append_) record_discarded_change(*open_append_);

  // A flag takes the position of the last discarded bytes, so that no earlier truncation clears it, and a
  // flush of those bytes waits for it.
  uint64_t flag_sequence = queue_.front()->sequence;
  ptrdiff_t flag_index = 0;
  bool has_later_bytes = open_append_ || !open_chunks_.empty();
  for (const auto& change : queue_ | std::views::reverse) {
    has_later_bytes |= !change->operation;
    if (!change->operation || !has_later_bytes) continue;
    change->precedes_discarded_bytes = true;
    flag_sequence = std::max(flag_sequence, change->sequence);
    ++flag_index;
    unreported_.generation = unreported_.store_generation = UINT64_MAX;
  }
  open_chunks_.clear();
  open_append_.reset();
  write_back_deadline_ = TimePoint::max();
  const bool was_closing = std::ranges::any_of(queue_, &Change::is_closing);
  std::erase_if(queue_, [](const auto& change) { return !change->operation; });
  const auto operation_count = static_cast<ptrdiff_t>(queue_.size());
  flag_removed_callers();
  for (auto flag = queue_.begin() + operation_count; flag != queue_.end(); ++flag)
    (*flag)->sequence = flag_sequence;
  std::rotate(queue_.begin() + flag_index, queue_.begin() + operation_count, queue_.end());
  if (was_closing) context_.retry_tasks.spawn(resend_truncation_end(shared_from_this(), credentials));
}

Task<Result<ChangeContentsReply>> FileWriter::send_truncation_end(Credentials credentials) {
  // It changes no contents, so a lost lock does not forbid it.
  CommitWriteRequest request{.header = make_header(credentials), .inode_id = inode_id_, .is_closing = true};
  Result<ChangeContentsReply> reply =
      co_await context_.caller.send_mutation(get_shard_id(inode_id_), request, /*is_fenced=*/false);
  if (!reply && is_shard_outage(reply.error().code))
    context_.retry_tasks.spawn(resend_truncation_end(shared_from_this(), std::move(credentials)));
  co_return reply;
}

// The request joins the queue once the shard answers, so that it cannot overtake a later truncation.
Task<> FileWriter::resend_truncation_end([[maybe_unused]] std::shared_ptr<FileWriter> self,
                                         Credentials credentials) {
  for (Backoff backoff(1ms, kResendDelay);; co_await backoff.wait()) {
    const auto reply = co_await context_.names.get_inode(credentials, inode_id_);
    if (reply || !is_shard_outage(reply.error().code)) break;
  }
  if (truncating_handle_count_ == 0)
    enqueue_operation(std::bind_front(&FileWriter::send_truncation_end, this, std::move(credentials)));
}

void FileWriter::flag_unreported_failure(const Caller& caller) {
  if (has_unreported_failure(caller)) queue_flag(FailedSave::kWrites);
}

void FileWriter::flag_unreported_failures() {
  if (unreported_.is_pending()) queue_flag(std::max(FailedSave::kWrites, unreported_.store_flag));
  unreported_ = {};
}

void FileWriter::flag_removed_callers() {
  if (!unreported_.is_pending()) return;
  const auto is_removed = [this](uint64_t caller_id) { return !caller_ids_.contains(caller_id); };
  const size_t removed_count = absl::erase_if(unreported_.writer_ids, is_removed) +
                               absl::erase_if(unreported_.store_reporter_ids, is_removed);
  if (unreported_.store_reporter_ids.empty())
    queue_flag(std::exchange(unreported_.store_flag, FailedSave::kNone));
  if (removed_count > 0) queue_flag(FailedSave::kWrites);
  if (!unreported_.is_pending()) unreported_ = {};
}

void FileWriter::queue_flag(FailedSave failed_save) {
  if (failed_save <= unreported_.queued_flag) return;
  const FailedSave earlier_flag = std::exchange(unreported_.queued_flag, failed_save);
  const Error error = add_context(last_failure_, fmt::format("inode {}", inode_id_));
  spdlog::error("{}; no write or sync has reported this, so the file is flagged", error.message);
  if (!context_.unreported_failure) context_.unreported_failure = error;
  FlagFailedSaveRequest request{make_header(unreported_.credentials), inode_id_, FailedSave::kWrites,
                                unreported_.generation};
  // Another client's replacement drops the pages, so it follows each store into a page of earlier contents.
  // A call can follow a replacement that this client does not know of.
  if (!request.generation && !unreported_.has_discarded_calls)
    request.generation = unreported_.store_generation;
  request.has_lost_lock =
      !unreported_.has_unfenced_stores &&
      is_feature_enabled(Feature::kFormatVersion6, context_.connection->get_map()->format_version);
  if (earlier_flag == FailedSave::kNone &&
      (failed_save == FailedSave::kWrites || request.generation != unreported_.store_generation))
    enqueue_operation(std::bind_front(&FileWriter::send_flag, this, request));
  if (failed_save == FailedSave::kWrites) return;
  request.failed_save = failed_save;
  request.generation = unreported_.store_generation;
  enqueue_operation(std::bind_front(&FileWriter::send_flag, this, std::move(request)));
}

Task<Result<ChangeContentsReply>> FileWriter::send_flag(FlagFailedSaveRequest request) {
  if (RIDGE_IS_BUG_PLANTED("failed-save-not-flagged")) co_return last_failure_;
  RIDGE_RECORD_BRANCH("failed save flagged");
  const Result<EmptyReply> reply =
      co_await context_.caller.send_mutation(get_shard_id(inode_id_), request, /*is_fenced=*/false);
  if (reply || reply.has_error_code(ErrorCode::kStaleHandle)) co_return ChangeContentsReply{attributes_};
  spdlog::error("cannot flag the failed save of inode {}: {}", inode_id_, reply.error().message);
  if (is_shard_outage(reply.error().code))
    context_.retry_tasks.spawn(resend_flag(shared_from_this(), std::move(request)));
  co_return reply.error();
}

// It runs outside the queue, which it would block for the whole outage.
Task<> FileWriter::resend_flag([[maybe_unused]] std::shared_ptr<FileWriter> self,
                               FlagFailedSaveRequest request) {
  while (true) {
    co_await sleep_for(kResendDelay);
    const Result<EmptyReply> reply =
        co_await context_.caller.send_mutation(get_shard_id(inode_id_), request, /*is_fenced=*/false);
    if (reply || !is_shard_outage(reply.error().code)) co_return;
  }
}

}  // namespace ridge
