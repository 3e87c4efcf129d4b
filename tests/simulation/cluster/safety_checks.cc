#include "simulation/cluster/safety_checks.h"

#include <fmt/format.h>

#include <set>

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "admin/tree_wait.h"
#include "client/namespace/path_resolution.h"
#include "simulation/cluster/hooks.h"
#include "support/result_value.h"

namespace ridge {
namespace {

constexpr Duration kWaitTimeout = 500ms;
constexpr int kReportCount = 2;

class SafetyChecker {
 public:
  SafetyChecker(Client& client, std::vector<std::string> paths) : client_(client), paths_(std::move(paths)) {}

  Task<> collect_reports() {
    TaskGroup tasks;
    for (const std::string& path : paths_) tasks.spawn(collect_file_reports(path));
    tasks.spawn(collect_cluster_reports());
    tasks.spawn(collect_tree_report());
    co_await tasks.join();
    co_await check_claims(std::exchange(readable_claims_, {}));
  }

  Task<> check_protected_files() { return check_claims(std::exchange(protected_claims_, {})); }

 private:
  // The names of the reports that made a claim, by path.
  using Claims = std::map<std::string, std::vector<std::string>>;

  Task<> collect_file_reports(const std::string& path) {
    CO_ASSERT_ASSIGN(const InodeReply inode, co_await resolve_path(client_.get_namespace(), {}, path));
    FileAdmin admin(client_.get_shard_caller(), {});
    CO_ASSERT_ASSIGN(const WaitOutcome outcome,
                     co_await admin.wait_for_resync(inode.attributes.inode_id, get_time() + kWaitTimeout));
    if (outcome == WaitOutcome::kProtected) protected_claims_[path].emplace_back("resync wait PATH");
    CO_ASSERT_ASSIGN(const LayoutReport report, co_await admin.describe_layout(inode.attributes.inode_id));
    if (report.is_protected || report.fault_tolerance > 0) protected_claims_[path].emplace_back("layout");
    if (!report.is_lost && report.unavailable_ranges.empty()) readable_claims_[path].emplace_back("layout");
  }

  Task<> collect_tree_report() {
    CO_ASSERT_ASSIGN(const ClusterView view, co_await fetch_cluster_view(client_.get_connection()));
    FileAdmin admin(client_.get_shard_caller(), {});
    bool is_protected = true;
    std::set<InodeId> nonredundant_ids;
    std::vector<std::string> nonredundant_paths;
    const auto add_file = [&](const std::string& path, const Result<WaitOutcome>& outcome) {
      is_protected &= outcome && *outcome == WaitOutcome::kNotRedundant;
      nonredundant_paths.push_back(path);
    };
    CO_ASSERT_OK(co_await wait_for_tree(
        client_.get_namespace(), client_.get_connection(), admin,
        {kRootInode, {}, std::make_shared<ClusterMap>(view.map), get_time() + kWaitTimeout, add_file}));
    if (!is_protected) co_return;
    // A file with hard links is reported under one name.
    for (const std::string& path : nonredundant_paths) nonredundant_ids.insert(co_await find_inode_id(path));
    for (const std::string& path : paths_) {
      if (!nonredundant_ids.contains(co_await find_inode_id(path)))
        protected_claims_[path].emplace_back("resync wait DIRECTORY");
    }
  }

  Task<InodeId> find_inode_id(const std::string& path) {
    co_return (co_await resolve_path(client_.get_namespace(), {}, path)).value().attributes.inode_id;
  }

  Task<> collect_cluster_reports() {
    ClusterConnection& connection = client_.get_connection();
    CO_ASSERT_ASSIGN(const WaitResult wait,
                     co_await wait_for_resync(connection, {.deadline = get_time() + kWaitTimeout}));
    CO_ASSERT_ASSIGN(const ClusterView view, co_await fetch_cluster_view(connection));
    CO_ASSERT_ASSIGN(const PartialFileStatus status, co_await get_partial_file_status(connection, &view));
    const FileCounts& counts = status.total.counts;
    std::set<std::string> lost_paths;
    const Status listing = co_await list_lost_files(
        client_.get_namespace(), connection, [&](const LostFile& file) { lost_paths.insert(file.path); });
    for (const std::string& path : paths_) {
      if (wait.outcome == WaitOutcome::kProtected)
        (wait.nonredundant_file_count == 0 ? protected_claims_ : readable_claims_)[path].emplace_back(
            "resync wait");
      if (status.is_exact() && counts.unprotected_file_count == 0)
        protected_claims_[path].emplace_back("status");
      if (status.is_exact() &&
          counts.lost_file_count + status.total.outage_counts.unavailable_file_count == 0)
        readable_claims_[path].emplace_back("status");
      if (listing && !lost_paths.contains("/" + path)) readable_claims_[path].emplace_back("lost list");
    }
  }

  Task<> check_claims(Claims claims) {
    for (const auto& [path, report_names] : claims) {
      for (const std::string& name : report_names) increment_counter("check: safe answer of " + name);
      EXPECT_OK(co_await client_.get_file({}, path))
          << fmt::format("unsafe answer of {} for {}", fmt::join(report_names, ", "), path);
    }
  }

  Client& client_;
  std::vector<std::string> paths_;
  Claims readable_claims_;
  Claims protected_claims_;
};

}  // namespace

Task<> check_safety_reports(SimulatedCluster& cluster, Client& client, std::vector<std::string> paths) {
  SafetyChecker checker(client, std::move(paths));
  std::vector<std::string> names = cluster.get_storage_names();
  std::ranges::shuffle(names, get_runtime().get_random());
  for (int index = 0; index <= kReportCount && !names.empty(); ++index) {
    for (const std::string& name : cluster.list_domain_servers(cluster.get_domain_name(names.front()))) {
      cluster.get_host(name).kill();
      std::erase(names, name);
    }
    co_await checker.check_protected_files();
    if (index < kReportCount) co_await checker.collect_reports();
  }
}

}  // namespace ridge
