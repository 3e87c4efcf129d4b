#include "client/namespace/write_claims.h"

namespace ridge {

std::shared_ptr<WriteClaims::File> WriteClaims::find_file(InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? nullptr : entry->second;
}

Task<Result<ClaimRangeReply>> WriteClaims::send_claim(InodeId inode_id, File& file, ClaimKind kind,
                                                      ByteRange range) {
  const uint64_t recall_count = file.recall_count;
  const ClaimRangeRequest request{
      .inode_id = inode_id, .open_number = file.open_number, .kind = kind, .range = range};
  RIDGE_CO_ASSIGN(const ClaimRangeReply reply, co_await caller_.call_read(get_shard_id(inode_id), request));
  // A recall can overtake the reply.
  file.has_whole_file |= reply.has_whole_file && file.recall_count == recall_count;
  co_return reply;
}

Task<Result<ClaimRangeReply>> WriteClaims::claim_range(InodeId inode_id, File& file, ClaimKind kind,
                                                       ByteRange range) {
  // After the expiry, the shard may have given the range to another mount.
  if (!file.has_whole_file || get_time() >= get_expiry_time_(inode_id))
    co_return co_await send_claim(inode_id, file, kind, range);
  co_return ClaimRangeReply{.is_granted = true};
}

void WriteClaims::add_file(InodeId inode_id, bool is_create_deferred) {
  std::shared_ptr<File>& file = files_[inode_id];
  if (!file) file = std::make_shared<File>(++open_count_);
  ++file->reference_count;
  file->has_whole_file |= is_create_deferred && file->recall_count == 0;
}

void WriteClaims::remove_file(InodeId inode_id) {
  if (--files_.at(inode_id)->reference_count == 0)
    releases_.spawn(send_release(inode_id, files_.extract(inode_id).mapped()));
}

// After a failure the claims end with the file's entry in the shard's OpenTable.
Task<> WriteClaims::send_release(InodeId inode_id, std::shared_ptr<File> file) {
  std::ignore = co_await send_claim(inode_id, *file, ClaimKind::kRelease, {});
}

Task<Status> WriteClaims::wait_for_other_writes(InodeId inode_id, ByteRange range) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) co_return {};
  RIDGE_CO_ASSIGN(const ClaimRangeReply reply,
                  co_await claim_range(inode_id, *file, ClaimKind::kAccess, range));
  // The save removes the superseded bytes from the buffers.
  if (!reply.superseded_ranges.empty()) co_await save_writes_(inode_id);
  co_return {};
}

Task<Status> WriteClaims::prepare_truncation(InodeId inode_id, uint64_t size) {
  std::shared_ptr<File> file = find_file(inode_id);
  if (!file) file = std::make_shared<File>();
  RIDGE_CO_TRY(co_await claim_range(inode_id, *file, ClaimKind::kAccess, {size, kMaxFileSize}));
  co_return {};
}

Task<Status> WriteClaims::run_write(InodeId inode_id, ByteRange range,
                                    std::function<Task<Status>(WriteSource)> write) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) co_return co_await write(WriteSource::kCall);
  const uint64_t recall_count = file->recall_count;
  RIDGE_CO_ASSIGN(const ClaimRangeReply reply,
                  co_await claim_range(inode_id, *file, ClaimKind::kWrite, range));
  RIDGE_CO_TRY(co_await write(reply.is_granted ? WriteSource::kClaimedCall : WriteSource::kCall));
  if (!reply.is_granted || file->recall_count != recall_count) co_await save_writes_(inode_id);
  co_return {};
}

void WriteClaims::invalidate_claims(InodeId inode_id) {
  if (const std::shared_ptr<File> file = find_file(inode_id)) {
    ++file->recall_count;
    file->has_whole_file = false;
  }
}

Task<> WriteClaims::handle_recall(InodeId inode_id) {
  invalidate_claims(inode_id);
  co_await save_writes_(inode_id);
}

Task<Status> WriteClaims::reclaim_file(InodeId inode_id) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) co_return {};
  // The next call must wait for the recalls of this request.
  invalidate_claims(inode_id);
  RIDGE_CO_TRY(co_await send_claim(inode_id, *file, ClaimKind::kReclaim, {0, kMaxFileSize}));
  co_return {};
}

}  // namespace ridge
