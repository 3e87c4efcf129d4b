#include "meta/leases/range_lease_service.h"

#include "base/simulation_hooks.h"
#include "meta/intent_locks.h"
#include "meta/session_table.h"

namespace ridge {
namespace {

// Returns a range that includes all bytes that `write` changes.
ByteRange get_changed_range(const FileWrite& write, uint64_t file_size) {
  if (write.should_truncate) return {0, kMaxFileSize};
  if (write.assumed_append_offset) return {file_size, kMaxFileSize};
  ByteRange range{UINT64_MAX, 0};
  for (const ChunkWrite& chunk : write.chunks) {
    if (chunk.layer.ranges.empty()) continue;
    range = {std::min(range.begin, chunk.index * kChunkSize + chunk.layer.ranges.front().begin),
             std::max(range.end, chunk.index * kChunkSize + chunk.layer.ranges.back().end)};
  }
  return range.begin < range.end ? range : ByteRange{};
}

Status wait_for_session(Shard& shard, InodeId inode_id, SessionId holder_id) {
  if (holder_id == SessionId{}) return {};
  return shard.get_intent_locks().request_wait(fmt::format(
      "the mount with session {} has not saved its buffered writes to inode {}", holder_id, inode_id));
}

uint64_t get_incarnation(Shard& shard, SessionId session_id) {
  return shard.get_sessions().find_active(session_id)->incarnation;
}

}  // namespace

Status recall_range_leases(Shard& shard, RequestContext& context, InodeId inode_id, ByteRange range) {
  if (RIDGE_IS_BUG_PLANTED("change-ignores-range-leases")) return {};
  return wait_for_session(shard, inode_id,
                          shard.get_leases().get_ranges().recall_leases(inode_id, context.session_id, range,
                                                                        /*is_for_lease=*/false));
}

Status check_commit_order(Shard& shard, RequestContext& context, const Inode& inode,
                          const CommitWriteRequest& request) {
  const FileLayout& layout = inode.contents.layout;
  if (request.lease_incarnation == 0)
    return recall_range_leases(shard, context, inode.id, get_changed_range(request.write, layout.size));
  if (request.lease_incarnation == get_incarnation(shard, context.session_id) ||
      RIDGE_IS_BUG_PLANTED("expired-range-lease-accepted"))
    return {};
  // Such a session may have read the old bytes, and may write them back.
  const bool has_other_open = std::ranges::any_of(
      shard.get_opens().list_sessions(inode.id),
      [&](SessionId id) { return id != context.session_id && shard.is_session_alive(id); });
  if (!has_other_open && get_content_version(get_attributes(inode)) == request.lease_version) {
    RIDGE_RECORD_BRANCH("commit accepted after the end of its range lease");
    return {};
  }
  RIDGE_RECORD_BRANCH("commit refused after the end of its range lease");
  return make_error(
      ErrorCode::kIo,
      "the mount's session expired while it had buffered writes to inode {}, and another client "
      "has {} the file; open it and write them again",
      inode.id, has_other_open ? "opened" : "changed");
}

Result<LeaseRangeReply> lease_range(Shard& shard, RequestContext& context, const LeaseRangeRequest& request) {
  RangeLeaseTable& leases = shard.get_leases().get_ranges();
  const InodeId inode_id = request.inode_id;
  const bool is_writer =
      leases.add_writer(inode_id, {context.session_id, context.caller.key_id}, request.open_number);
  const bool is_for_lease = is_writer && request.action != RangeLeaseAction::kRead;
  const SessionId holder_id = leases.recall_leases(inode_id, context.session_id, request.range, is_for_lease);
  if (request.action != RangeLeaseAction::kReclaim) RIDGE_TRY(wait_for_session(shard, inode_id, holder_id));
  if (!is_writer) return LeaseRangeReply{};
  // If a failover undid an expiry, the leases of that session would be valid again beside this one.
  shard.get_sessions().wait_for_session_ends(context.transaction);
  if (is_for_lease) leases.add_lease(inode_id, context.session_id, request.range);
  return LeaseRangeReply{get_incarnation(shard, context.session_id),
                         leases.grant_whole_file(inode_id, context.session_id)};
}

}  // namespace ridge
