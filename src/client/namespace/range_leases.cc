#include "client/namespace/range_leases.h"

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr size_t kMaxEndedLeaseCount = 8192;

}  // namespace

std::shared_ptr<RangeLeases::File> RangeLeases::find_file(InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? nullptr : entry->second;
}

Task<Result<LeaseRangeReply>> RangeLeases::send_request(InodeId inode_id, const File& file,
                                                        RangeLeaseAction action, ByteRange range) {
  return caller_.call_read(
      get_shard_id(inode_id),
      LeaseRangeRequest{
          .inode_id = inode_id, .open_number = file.open_number, .action = action, .range = range});
}

Task<Result<uint64_t>> RangeLeases::lease_range(InodeId inode_id, File& file, RangeLeaseAction action,
                                                ByteRange range) {
  // After the end of the content lease, the session may have expired unnoticed.
  if (file.has_whole_file && get_time() < get_expiry_time_(inode_id)) co_return file.incarnation;
  const uint64_t recall_count = file.recall_count;
  RIDGE_CO_ASSIGN(const LeaseRangeReply reply, co_await send_request(inode_id, file, action, range));
  file.has_current_size = false;
  if (reply.incarnation != file.incarnation) {
    // The shard may refuse the earlier writes. No call may read them, or fail with them.
    if (file.incarnation != 0) co_await buffers_.flush_leased_writes(inode_id);
    file.incarnation = reply.incarnation;
    file.has_whole_file = false;
  }
  // A recall can overtake the reply.
  file.has_whole_file |= reply.has_whole_file && file.recall_count == recall_count;
  co_return reply.incarnation;
}

void RangeLeases::add_file(InodeId inode_id, OpenLease lease) {
  std::shared_ptr<File>& file = files_[inode_id];
  if (!file) {
    file = std::make_shared<File>(caller_.take_open_number());
    if (is_valid(inode_id, lease)) {
      RIDGE_RECORD_BRANCH("range lease came with the open");
      file->has_whole_file = true;
      file->has_current_size = lease.is_new_file;
      file->incarnation = lease.incarnation;
    }
  }
  ++file->reference_count;
}

void RangeLeases::remove_file(InodeId inode_id) {
  File& file = *files_.at(inode_id);
  if (--file.reference_count > 0) return;
  file.invalidate_leases();
  files_.erase(inode_id);
  caller_.queue_range_release({inode_id, end_open_leases(inode_id)});
}

uint64_t RangeLeases::end_open_leases(InodeId inode_id) {
  const uint64_t open_number = caller_.take_open_number();
  if (min_open_numbers_.size() >= kMaxEndedLeaseCount) {
    min_open_numbers_.clear();
    min_open_number_ = open_number;
  }
  return min_open_numbers_[inode_id] = open_number;
}

bool RangeLeases::is_valid(InodeId inode_id, const OpenLease& lease) const {
  if (lease.open_number < min_open_number_) return false;
  const auto entry = min_open_numbers_.find(inode_id);
  if (entry == min_open_numbers_.end() || lease.open_number >= entry->second) return true;
  RIDGE_RECORD_BRANCH("range lease ended during its open");
  return RIDGE_IS_BUG_PLANTED("open-keeps-recalled-range-lease");
}

Task<Status> RangeLeases::wait_for_other_writes(InodeId inode_id, ByteRange range) {
  if (const std::shared_ptr<File> file = find_file(inode_id))
    RIDGE_CO_TRY(co_await lease_range(inode_id, *file, RangeLeaseAction::kRead, range));
  co_return {};
}

Task<Status> RangeLeases::write_bytes(InodeId inode_id, OpenFile& handle, uint64_t offset, ByteChain data) {
  const std::shared_ptr<File> file = files_.at(inode_id);
  co_await handle.wait_for_buffer_space();
  const uint64_t recall_count = file->recall_count;
  RIDGE_CO_TRY(check_file_range(offset, data.size()));
  RIDGE_CO_ASSIGN(const uint64_t incarnation, co_await lease_range(inode_id, *file, RangeLeaseAction::kWrite,
                                                                   {offset, offset + data.size()}));
  handle.set_lease_incarnation(incarnation);
  // A recall that has overtaken the grant may be answered already, so the commit must recall the next holder.
  const bool is_recalled = file->recall_count != recall_count;
  if (is_recalled) RIDGE_RECORD_BRANCH("range lease recalled before its write");
  const WriteSource source = is_recalled && !RIDGE_IS_BUG_PLANTED("write-keeps-recalled-range-lease")
                                 ? WriteSource::kCall
                                 : WriteSource::kLeasedCall;
  RIDGE_CO_TRY(co_await handle.write(offset, std::move(data), source));
  if ((is_recalled || handle.has_unleased_changes()) &&
      !RIDGE_IS_BUG_PLANTED("write-buffered-without-range-lease"))
    co_await handle.flush();
  co_return {};
}

Task<Status> RangeLeases::write_at_end(InodeId inode_id, OpenFile& handle, uint64_t offset, ByteChain data,
                                       std::function<Task<Result<uint64_t>>()> fetch_size) {
  const std::shared_ptr<File> file = files_.at(inode_id);
  co_await handle.wait_for_buffer_space();
  const uint64_t recall_count = file->recall_count;
  RIDGE_CO_TRY(check_file_range(offset, data.size()));
  RIDGE_CO_ASSIGN(const uint64_t incarnation, co_await lease_range(inode_id, *file, RangeLeaseAction::kWrite,
                                                                   {offset, offset + data.size()}));
  Result<uint64_t> size = handle.get_cached_attributes().size;
  if (!file->has_current_size && !RIDGE_IS_BUG_PLANTED("write-at-end-trusts-cached-size"))
    size = co_await fetch_size();
  // An append without a lease has no offset yet.
  if (incarnation == 0 || file->recall_count != recall_count || handle.has_unleased_changes() || !size ||
      *size != offset || handle.get_cached_attributes().size != offset) {
    co_return make_error(ErrorCode::kInterrupted, "offset {} may not be the end of inode {}", offset,
                         inode_id);
  }
  file->has_current_size = file->has_whole_file;
  handle.set_lease_incarnation(incarnation);
  co_return co_await handle.write(offset, std::move(data), WriteSource::kLeasedCall);
}

Task<Status> RangeLeases::append_bytes(InodeId inode_id, OpenFile& handle, ByteChain data,
                                       bool is_continued) {
  const std::shared_ptr<File> file = files_.at(inode_id);
  WriteSource source = WriteSource::kCall;
  if (!handle.is_append_incomplete()) {
    co_await handle.wait_for_buffer_space();
    RIDGE_CO_TRY(co_await lease_range(inode_id, *file, RangeLeaseAction::kRead, kWholeFile));
    file->append_recall_count.reset();
    if (file->has_whole_file) {
      source = WriteSource::kLeasedCall;
      file->append_recall_count = file->recall_count;
      file->has_leased_append = true;
      handle.set_lease_incarnation(file->incarnation);
    }
  }
  const std::optional<uint64_t> recall_count = file->append_recall_count;
  RIDGE_CO_TRY(co_await handle.append(std::move(data), source, is_continued));
  if (!is_continued && recall_count && *recall_count != file->recall_count)
    co_await buffers_.flush_leased_writes(inode_id);
  co_return {};
}

Task<Status> RangeLeases::modify_bytes(InodeId inode_id, OpenFile& handle, ByteRange range,
                                       std::function<std::optional<ByteChain>(const ByteChain&)> modify) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) co_return make_error(ErrorCode::kInvalidArgument, "inode {} is not open for writing", inode_id);
  if (handle.has_unleased_changes()) co_await handle.flush();
  co_await handle.wait_for_buffer_space();
  const uint64_t recall_count = file->recall_count;
  RIDGE_CO_ASSIGN(const uint64_t incarnation,
                  co_await lease_range(inode_id, *file, RangeLeaseAction::kWrite, range));
  RIDGE_CO_ASSIGN(const ByteChain old_bytes, co_await handle.read(range.begin, range.size()));
  if (file->recall_count != recall_count || file->incarnation != incarnation || handle.has_unleased_changes())
    co_return make_error(ErrorCode::kConflict, "the lease on inode {} does not cover the write", inode_id);
  std::optional<ByteChain> new_bytes = modify(old_bytes);
  if (!new_bytes)
    co_return make_error(ErrorCode::kRefused, "the bytes of inode {} cannot be modified", inode_id);
  handle.set_lease_incarnation(incarnation);
  co_return co_await handle.write(range.begin, std::move(*new_bytes), WriteSource::kLeasedMapping);
}

Task<> RangeLeases::finish_leased_writes(InodeId inode_id) {
  co_await buffers_.flush_leased_writes(inode_id);
  co_await caller_.wait_for_abandoned_commits(get_shard_id(inode_id));
}

void RangeLeases::invalidate_leases(InodeId inode_id) {
  if (const std::shared_ptr<File> file = find_file(inode_id)) file->invalidate_leases();
}

Task<> RangeLeases::handle_recall(InodeId inode_id) {
  end_open_leases(inode_id);
  // The lease stays in use meanwhile, so the calls that precede the answer wait for no other mount.
  if (const std::shared_ptr<File> file = find_file(inode_id); file && file->has_leased_append) {
    co_await buffers_.run_between_appends(inode_id, [file] { file->invalidate_leases(); });
  } else {
    invalidate_leases(inode_id);
  }
  if (!RIDGE_IS_BUG_PLANTED("range-recall-answered-before-flush")) co_await finish_leased_writes(inode_id);
}

Task<Status> RangeLeases::reclaim_file(InodeId inode_id) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) co_return {};
  // The lease would recall that of each other mount that has the file open.
  if (buffers_.has_leased_writes(inode_id)) {
    RIDGE_RECORD_BRANCH("range lease reclaimed for buffered writes");
    if (RIDGE_IS_BUG_PLANTED("reclaim-skips-buffered-writes")) co_return {};
    RIDGE_CO_ASSIGN(const LeaseRangeReply reply,
                    co_await send_request(inode_id, *file, RangeLeaseAction::kReclaim, kWholeFile));
    if (reply.incarnation != 0) co_return {};
  }
  co_await finish_leased_writes(inode_id);
  co_return {};
}

}  // namespace ridge
