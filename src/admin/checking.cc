// check_cluster() of cluster_admin.h.

#include <absl/container/btree_map.h>

#include "admin/cluster_admin.h"
#include "admin/cluster_view.h"
#include "protocol/change_log.h"
#include "protocol/collection_messages.h"
#include "protocol/quota_messages.h"
#include "protocol/storage_messages.h"

namespace ridge {
namespace {

constexpr size_t kMaxReportedViolationCount = 1000;
constexpr size_t kMaxConcurrentTargetCount = 64;
constexpr uint32_t kBlobPageSize = 4096;
// Three of the longest rounds of a target's garbage collector.
constexpr Duration kCollectionTimeout = 45s;

void add_violations(CheckReport& report, uint64_t count, std::vector<std::string> violations) {
  report.violation_count += count;
  violations.resize(std::min(violations.size(), kMaxReportedViolationCount - report.violations.size()));
  std::ranges::move(violations, std::back_inserter(report.violations));
}

Task<Result<CheckShardReply>> check_shard(ClusterConnection& connection, CheckShardRequest request,
                                          ShardId shard_id) {
  while (true) {
    RIDGE_CO_ASSIGN(CheckShardReply reply, co_await connection.call_shard(shard_id, request));
    if (reply.is_finished) co_return reply;
    request.check_id = reply.check_id;
  }
}

Task<Result<CheckUsageRequest::Reply>> check_usage(ClusterConnection& connection, ShardId shard_id) {
  for (const CheckUsageRequest request{get_runtime().get_random()()};;) {
    RIDGE_CO_ASSIGN(CheckUsageRequest::Reply reply, co_await connection.call_shard(shard_id, request));
    if (reply.is_finished) co_return reply;
  }
}

// Returns those of `blobs` that their grants allow the target to delete.
Task<Result<std::vector<BlobId>>> find_garbage(ClusterConnection& connection, std::vector<ListedBlob> blobs) {
  absl::btree_map<ShardId, GetGrantStatesRequest> requests;
  for (const ListedBlob& blob : blobs) {
    const ShardId shard_id = get_shard_id(blob.blob_id);
    if (shard_id == kRootShard || to_integer(shard_id) > connection.get_map()->get_shard_count()) continue;
    // The change log expires by age, and only a target's next full pass notices that.
    if (blob.blob_id >= get_first_change_log_blob_id(shard_id)) continue;
    std::vector<GrantId>& grant_ids = requests[shard_id].grant_ids;
    if (grant_ids.empty() || grant_ids.back() != get_grant_id(blob.blob_id)) {
      grant_ids.push_back(get_grant_id(blob.blob_id));
    }
  }
  absl::btree_map<GrantId, GrantState> grants;
  for (const auto& [shard_id, request] : requests) {
    RIDGE_CO_ASSIGN(GetGrantStatesReply reply, co_await connection.call_shard(shard_id, request));
    for (GrantState& grant : reply.grants) grants[grant.grant_id] = std::move(grant);
  }
  std::vector<BlobId> blob_ids;
  for (const ListedBlob& blob : blobs) {
    const GrantState& grant = grants[get_grant_id(blob.blob_id)];
    if (grant.is_closed && !is_in_bitmap(grant.live_bitmap, blob.blob_id)) blob_ids.push_back(blob.blob_id);
  }
  co_return blob_ids;
}

// Returns the number of garbage blobs that the target still has at `deadline`.
Task<Result<uint64_t>> count_leaked_blobs(ClusterConnection& connection, TargetId target_id) {
  std::optional<TimePoint> deadline;
  uint64_t leaked_count = 0;
  for (ListBlobsRequest request{.max_count = kBlobPageSize};;) {
    RIDGE_CO_ASSIGN(ListBlobsReply page, co_await connection.call_target(target_id, request));
    if (page.blobs.empty()) co_return leaked_count;
    request.first_blob_id = BlobId{to_integer(page.blobs.back().blob_id) + 1};
    RIDGE_CO_ASSIGN(const std::vector<BlobId> garbage_ids,
                    co_await find_garbage(connection, std::move(page.blobs)));
    for (Backoff backoff(100ms, 1s); !garbage_ids.empty(); co_await backoff.wait()) {
      if (!deadline) deadline = get_time() + kCollectionTimeout;
      RIDGE_CO_ASSIGN(const CheckBlobsReply check,
                      co_await connection.call_target(target_id, CheckBlobsRequest{garbage_ids}));
      if (check.missing_blob_ids.size() == garbage_ids.size()) break;
      if (get_time() < *deadline) continue;
      leaked_count += garbage_ids.size() - check.missing_blob_ids.size();
      break;
    }
  }
}

Task<> check_target(ClusterConnection& connection, TargetId target_id, CheckReport& report) {
  const Result<uint64_t> leaked_count = co_await count_leaked_blobs(connection, target_id);
  if (leaked_count && *leaked_count == 0) co_return;
  const std::string name = get_server_name(*connection.get_map(), target_id);
  add_violations(report, 1,
                 {leaked_count ? fmt::format("target {} of {} keeps {} blobs that no file references",
                                             target_id, name, *leaked_count)
                               : fmt::format("target {} of {} cannot be checked: {}", target_id, name,
                                             leaked_count.error().message)});
}

// Returns the new path. Only root may search its directory, because the permissions of the old path are lost.
Task<Result<std::string>> move_to_lost_and_found(NamespaceClient& client, const LostLink& lost) {
  const std::string directory_name = "lost+found";
  const Result<InodeReply> creation = co_await client.make_directory({}, kRootInode, directory_name, 0700);
  if (!creation.has_error_code(ErrorCode::kAlreadyExists)) RIDGE_CO_TRY(creation);
  RIDGE_CO_ASSIGN(const InodeReply reply, co_await client.lookup({}, kRootInode, directory_name));
  const Attributes& directory = reply.attributes;
  if (directory.type != FileType::kDirectory || directory.user_id != 0 || (directory.mode & 077) != 0)
    co_return make_error(ErrorCode::kRefused, "/{} is not a directory of root with mode 0700",
                         directory_name);
  // An inode can have several lost links.
  for (uint32_t index = 0;; ++index) {
    const std::string name =
        index == 0 ? fmt::format("{}", lost.inode_id) : fmt::format("{}.{}", lost.inode_id, index);
    const Result<EmptyReply> result = co_await client.relink_inode(lost, {directory.inode_id, name});
    if (result) co_return fmt::format("/{}/{}", directory_name, name);
    if (!result.has_error_code(ErrorCode::kAlreadyExists)) co_return result.error();
  }
}

// Adds the outcome to the violation of each lost link.
Task<> relink_inodes(NamespaceClient& client, CheckNamespaceReply& names) {
  absl::btree_map<std::string, std::string> outcomes;
  std::vector<LostLink> duplicates;
  for (const LostLink& lost : names.lost_links) {
    const Result<std::string> path = co_await move_to_lost_and_found(client, lost);
    if (!path) duplicates.push_back(lost);  // The shard decides whether it is one.
    if (path.has_error_code(ErrorCode::kNotFound)) continue;
    outcomes[lost.violation] =
        path ? "; it is now " + *path : "; it cannot get a new name: " + path.error().message;
  }
  // These come last, because the shard removes an entry only if the directory's own link has one.
  for (const LostLink& lost : duplicates) {
    const Result<EmptyReply> removal = co_await client.relink_inode(lost, {});
    if (removal.has_error_code(ErrorCode::kNotFound) && outcomes.contains(lost.violation)) continue;
    outcomes[lost.violation] =
        removal
            ? "; the inode and its entries now agree"
            : outcomes[lost.violation] + "; do not remove it, but run fsck again: " + removal.error().message;
  }
  for (std::string& violation : names.violations) violation += outcomes[violation];
}

}  // namespace

Task<Result<CheckReport>> check_cluster(NamespaceClient& client, ClusterConnection& connection,
                                        bool should_read_blobs) {
  CheckReport report;
  RIDGE_CO_ASSIGN(CheckNamespaceReply names, co_await client.check_namespace());
  co_await relink_inodes(client, names);
  const size_t name_violation_count = names.violations.size();
  add_violations(report, name_violation_count, std::move(names.violations));

  RIDGE_CO_TRY(co_await connection.refresh_map());
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  const CheckShardRequest request{.map_epoch = map->epoch, .should_read_blobs = should_read_blobs};
  RIDGE_CO_ASSIGN(std::vector<CheckShardReply> shards,
                  co_await run_on_shards<CheckShardReply>(
                      connection, std::bind_front(check_shard, std::ref(connection), request)));
  for (CheckShardReply& shard : shards) {
    report.file_count += shard.checked_file_count;
    report.blob_count += shard.checked_blob_count;
    add_violations(report, shard.violation_count, std::move(shard.violations));
  }

  RIDGE_CO_ASSIGN(const auto usage_checks,
                  co_await run_on_shards<CheckUsageRequest::Reply>(
                      connection, std::bind_front(check_usage, std::ref(connection))));
  for (const auto& check : usage_checks) add_violations(report, check.violations.size(), check.violations);

  TaskGroup tasks;
  for (const TargetInfo& target : map->targets) {
    if (target.state == TargetState::kFailed) continue;
    co_await tasks.join(kMaxConcurrentTargetCount - 1);
    tasks.spawn(check_target(connection, target.id, report));
  }
  co_await tasks.join();
  co_return report;
}

}  // namespace ridge
