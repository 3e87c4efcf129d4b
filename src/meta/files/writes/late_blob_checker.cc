#include "meta/files/writes/late_blob_checker.h"

#include "base/simulation_hooks.h"
#include "meta/files/repair/blob_checker.h"
#include "protocol/file_messages.h"

namespace ridge {
namespace {

constexpr Duration kQueryTimeout = 3s;
// The answers for refused and abandoned commits stay until there are this many.
constexpr size_t kMaxQueryCount = 4 * kMaxCommitBlobCount;

}  // namespace

Status LateBlobChecker::check_new_blobs(std::span<const BlobRef> blobs) {
  if (RIDGE_IS_BUG_PLANTED("late-blob-not-confirmed")) return {};
  std::vector<BlobRef> unknown_blobs;
  std::vector<uint64_t> reconcile_sequences;
  bool is_pending = false;
  for (const BlobRef& blob : blobs) {
    if (!map_tracker_.is_late_blob(blob)) continue;
    const uint64_t reconcile_sequence = map_tracker_.get_reconcile_sequence(blob.target_id);
    const auto entry = queries_.find(blob.blob_id);
    if (entry == queries_.end() || entry->second.target_id != blob.target_id ||
        entry->second.reconcile_sequence != reconcile_sequence) {
      unknown_blobs.push_back(blob);
      reconcile_sequences.push_back(reconcile_sequence);
      is_pending = true;
    } else if (!entry->second.is_confirmed) {
      is_pending = true;
    } else if (!*entry->second.is_confirmed) {
      RIDGE_RECORD_BRANCH("late blob refused");
      return make_error(ErrorCode::kGrantClosed,
                        "target {} has restarted or found damage, and does not confirm new blob {}",
                        blob.target_id, blob.blob_id);
    }
  }
  if (!is_pending) return {};
  if (queries_.size() >= kMaxQueryCount)
    absl::erase_if(queries_, [](const auto& entry) { return entry.second.is_confirmed.has_value(); });
  if (!unknown_blobs.empty() && queries_.size() < kMaxQueryCount) {
    RIDGE_RECORD_BRANCH("target asked for a late blob");
    for (size_t index = 0; index < unknown_blobs.size(); ++index)
      queries_[unknown_blobs[index].blob_id] = {unknown_blobs[index].target_id, reconcile_sequences[index]};
    tasks_.spawn(ask_targets(std::move(unknown_blobs), std::move(reconcile_sequences)));
  }
  return Error{ErrorCode::kBusy, "a target that has restarted or found damage is being asked for new blobs"};
}

Task<> LateBlobChecker::ask_targets(std::vector<BlobRef> blobs, std::vector<uint64_t> reconcile_sequences) {
  // The caller is in a transaction, and may then wait for `answered_`.
  co_await yield_now();
  const BlobCheck check = co_await check_blobs(connection_, blobs, /*should_read=*/false, kQueryTimeout);
  for (size_t index = 0; index < blobs.size(); ++index) {
    const BlobRef& blob = blobs[index];
    const auto entry = queries_.find(blob.blob_id);
    if (entry == queries_.end() || entry->second.target_id != blob.target_id ||
        entry->second.reconcile_sequence != reconcile_sequences[index])
      continue;
    entry->second.is_confirmed = !check.missing_blob_ids.contains(blob.blob_id) &&
                                 !check.unreachable_target_ids.contains(blob.target_id);
  }
  answered_.notify_all();
}

Task<> LateBlobChecker::wait_for_answers(std::span<const BlobRef> blobs) {
  while (check_new_blobs(blobs).has_error_code(ErrorCode::kBusy)) co_await answered_.wait();
}

}  // namespace ridge
