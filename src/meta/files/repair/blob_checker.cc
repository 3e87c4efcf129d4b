#include "meta/files/repair/blob_checker.h"

#include <absl/container/btree_map.h>

#include "protocol/storage_messages.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr size_t kMaxLookupCount = 16384;
constexpr size_t kMaxReadCount = 64;
constexpr Duration kReadTimeout = 5min;

Task<> check_blob_ids(ClusterConnection& connection, TargetId target_id, std::span<const BlobId> blob_ids,
                      bool should_read, Duration lookup_timeout, BlobCheck& check) {
  const TargetInfo* target = connection.get_map()->find_target(target_id);
  bool is_reachable = target != nullptr && target->state == TargetState::kUp;
  while (is_reachable && !blob_ids.empty()) {
    const auto batch =
        blob_ids.first(std::min(blob_ids.size(), should_read ? kMaxReadCount : kMaxLookupCount));
    blob_ids = blob_ids.subspan(batch.size());
    const CheckBlobsRequest request{{batch.begin(), batch.end()}, should_read};
    const CallOptions options{.timeout = should_read ? kReadTimeout : lookup_timeout};
    const Result<CheckBlobsReply> reply = co_await connection.call_target(target_id, request, options);
    is_reachable = reply.has_value();
    if (reply) check.missing_blob_ids.insert(reply->missing_blob_ids.begin(), reply->missing_blob_ids.end());
  }
  if (!is_reachable) check.unreachable_target_ids.insert(target_id);
}

// A target forgets at a restart which blobs are corrupt, so only a read shows that a missing blob is back.
Task<> check_target(ClusterConnection& connection, TargetId target_id, std::span<const BlobRef> blobs,
                    bool should_read, Duration lookup_timeout, BlobCheck& check) {
  std::vector<BlobId> blob_ids;
  for (const BlobRef& blob : blobs) blob_ids.push_back(blob.blob_id);
  co_await check_blob_ids(connection, target_id, blob_ids, should_read, lookup_timeout, check);
  if (should_read || check.unreachable_target_ids.contains(target_id)) co_return;
  std::vector<BlobId> returned_blob_ids;
  for (const BlobRef& blob : blobs) {
    if (blob.is_missing && !check.missing_blob_ids.contains(blob.blob_id))
      returned_blob_ids.push_back(blob.blob_id);
  }
  if (!returned_blob_ids.empty())
    co_await check_blob_ids(connection, target_id, returned_blob_ids, /*should_read=*/true, lookup_timeout,
                            check);
}

}  // namespace

Task<BlobCheck> check_blobs(ClusterConnection& connection, std::span<const BlobRef> blobs, bool should_read,
                            Duration lookup_timeout) {
  absl::btree_map<TargetId, std::vector<BlobRef>> blobs_by_target;
  for (const BlobRef& blob : blobs) blobs_by_target[blob.target_id].push_back(blob);
  BlobCheck check;
  TaskGroup tasks;
  for (const auto& [target_id, target_blobs] : blobs_by_target) {
    tasks.spawn(check_target(connection, target_id, target_blobs, should_read, lookup_timeout, check));
  }
  co_await tasks.join();
  co_return check;
}

}  // namespace ridge
