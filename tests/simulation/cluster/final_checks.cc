#include "simulation/cluster/final_checks.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "admin/cluster_admin.h"
#include "client/namespace/tree_walk.h"
#include "simulation/cluster/fold_check.h"
#include "simulation/cluster/full_cluster_check.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/safety_checks.h"
#include "simulation/cluster/trash_workload.h"

namespace ridge {
namespace {

constexpr Duration kConvergenceTimeout = 3min;
constexpr Duration kCollectionTimeout = 40s;

class FinalChecker {
 public:
  explicit FinalChecker(FinishedRun run)
      : run_(std::move(run)), client_(run_.client), connection_(client_.get_connection()) {}

  Task<> run_checks() {
    using Step = Task<> (FinalChecker::*)();
    const Step last_step = run_.should_delete_all_files ? &FinalChecker::check_space_returns
                                                        : &FinalChecker::check_fault_tolerance;
    for (const Step step :
         {&FinalChecker::scrub_targets, &FinalChecker::wait_for_convergence, &FinalChecker::check_losses,
          &FinalChecker::check_workloads, &FinalChecker::resolve_losses, &FinalChecker::check_some_folds,
          &FinalChecker::check_layouts, &FinalChecker::check_invariants, &FinalChecker::check_reservations,
          last_step}) {
      if (!testing::Test::HasFailure()) co_await (this->*step)();
    }
  }

 private:
  Task<Result<std::vector<TargetReport>>> list_working_targets() {
    RIDGE_CO_ASSIGN(GetClusterStatusReply reply,
                    co_await connection_.call_shard(kRootShard, GetClusterStatusRequest{true}));
    std::erase_if(reply.targets, [](const TargetReport& target) { return !target.is_reachable; });
    co_return reply.targets;
  }

  Task<> scrub_targets() {
    if (!run_.faults.needs_scrub()) co_return;
    CO_ASSERT_ASSIGN(const StartScrubReply scrub,
                     co_await connection_.call_shard(kRootShard, StartScrubRequest{}));
    const auto is_finished = [&](const TargetReport& target) {
      return target.status.completed_scrub_sequence >= scrub.scrub_sequence;
    };
    for (const TimePoint deadline = get_time() + kConvergenceTimeout;; co_await sleep_for(200ms)) {
      CO_ASSERT_ASSIGN(const std::vector<TargetReport> targets, co_await list_working_targets());
      if (std::ranges::all_of(targets, is_finished)) co_return;
      CO_ASSERT_LT(get_time(), deadline) << "no convergence: the scrub does not finish";
    }
  }

  // A full target has room again once it has collected its garbage.
  Task<> wait_for_convergence() {
    const TimePoint deadline = get_time() + kCollectionTimeout;
    for (co_await wait_for_verdicts(); unplaceable_file_count_ > 0 && get_time() < deadline;
         co_await wait_for_verdicts())
      co_await sleep_for(5s);
  }

  Task<> wait_for_verdicts() {
    for (const auto wait_for_work : {wait_for_repair, wait_for_resync}) {
      CO_ASSERT_ASSIGN(const WaitResult result,
                       co_await wait_for_work(connection_, {.deadline = get_time() + kConvergenceTimeout}));
      CO_ASSERT_NE(result.outcome, WaitOutcome::kPending)
          << "no convergence: " << result.pending_file_count << " files are pending";
      unplaceable_file_count_ = result.unplaceable_file_count;
    }
    lost_files_.clear();
    const auto add_file = [&](const LostFile& file) {
      (file.state == LostState::kFailedSave ? flagged_files_ : lost_files_)[file.inode_id] = file;
    };
    CO_ASSERT_OK(co_await list_lost_files(client_.get_namespace(), connection_, add_file));
  }

  // A flag changes no bytes, so after its dismissal the file must pass all other checks.
  Task<> dismiss_failed_saves() {
    for (const auto& [inode_id, file] : std::exchange(flagged_files_, {})) {
      increment_counter("check: flagged file");
      // A split-off file has the flag of its source.
      const SimulationHooks& hooks = get_hooks();
      const auto source = hooks.split_source_ids.find(file.path.substr(file.path.rfind('/') + 1));
      EXPECT_TRUE(hooks.abandoned_inode_ids.contains(source != hooks.split_source_ids.end() ? source->second
                                                                                            : inode_id))
          << "false flag: " << file.path;
      EXPECT_OK(co_await admin_.dismiss_failed_save(inode_id));
    }
  }

  Task<> check_losses() {
    const size_t damaged_count = run_.faults.get_damaged_domain_count();
    increment_counter("check: lost file", lost_files_.size());
    for (const auto& [inode_id, file] : lost_files_) {
      spdlog::info("{} (inode {}) is lost: {}", file.path, inode_id, file.reason);
      EXPECT_GT(damaged_count, 0) << "data loss without damage: " << file.path << ": " << file.reason;
      for (const SharedFile& shared_file : run_.files.get_files()) {
        if (shared_file.model.get_path() == file.path && shared_file.immediate_tolerance > 0)
          EXPECT_GT(damaged_count, shared_file.immediate_tolerance)
              << "data loss of an immediate file: " << file.path;
      }
    }
    for (const SharedFile& file : run_.files.get_files()) {
      if (damaged_count > 0 && damaged_count <= file.immediate_tolerance)
        increment_counter("check: immediate file met damage");
      if (damaged_count == 0 || !file.claim || file.claim->fault_tolerance < damaged_count) continue;
      const Result<InodeReply> reply = co_await client_.get_namespace().get_inode({}, file.claim->inode_id);
      if (!reply || reply->attributes.data_generation != file.claim->generation) continue;
      increment_counter("check: protected file met damage");
      EXPECT_FALSE(lost_files_.contains(file.claim->inode_id))
          << "data loss within tolerance: " << file.model.get_path() << " had "
          << file.claim->fault_tolerance;
    }
  }

  Task<> check_workloads() {
    co_await dismiss_failed_saves();
    std::set<InodeId> lost_inode_ids;
    for (const auto& [inode_id, file] : lost_files_) lost_inode_ids.insert(inode_id);
    for (Workload* workload : run_.workloads) co_await workload->check_files(client_, lost_inode_ids);
  }

  // A restore must bring back exactly the generation that the layout calls retained.
  Task<> restore_file(SharedFile& file, InodeId inode_id) {
    CO_ASSERT_ASSIGN(const LayoutReport report, co_await admin_.describe_layout(inode_id));
    const Status status = co_await admin_.restore_file(inode_id);
    record_outcome("lost restore", status);
    if (!status) co_return;
    CO_ASSERT_ASSIGN(auto snapshot, co_await read_snapshot(client_, file.link));
    snapshot.value().generation = report.layout.retained_snapshot.value().generation;
    EXPECT_OK(file.model.check_read(0, snapshot)) << "after a restore";
    lost_files_.erase(inode_id);
  }

  Task<> resolve_losses() {
    if (lost_files_.empty()) co_return;
    // The checks of the workloads may have removed lost files.
    const std::map<InodeId, LostFile> checked_files = lost_files_;
    co_await wait_for_convergence();
    for (const auto& [inode_id, file] : lost_files_)
      EXPECT_TRUE(checked_files.contains(inode_id)) << "data loss after the faults: " << file.path;
    for (SharedFile& file : run_.files.get_files()) {
      const Result<InodeId> inode_id = co_await look_up_inode(client_, file.link);
      if (inode_id && lost_files_.contains(*inode_id)) co_await restore_file(file, *inode_id);
    }
    for (const auto& [inode_id, file] : lost_files_) {
      if (file.path.empty()) continue;
      CO_ASSERT_ASSIGN(const Link link, co_await client_.resolve_link({}, file.path));
      if (draw_boolean(0.5))
        EXPECT_OK(co_await client_.get_namespace().unlink({}, link.directory_id, link.name));
      else
        EXPECT_OK(co_await client_.put_file({}, link, Bytes::copy_from("new contents")));
    }
    // A file without a name stays until the session of its crashed client expires.
    for (const TimePoint deadline = get_time() + kConvergenceTimeout;; co_await sleep_for(1s)) {
      co_await wait_for_convergence();
      if (lost_files_.empty() || testing::Test::HasFailure()) co_return;
      CO_ASSERT_LT(get_time(), deadline)
          << "no convergence: " << lost_files_.begin()->second.path << " stays lost";
    }
  }

  Task<> check_some_folds() {
    if (!draw_boolean(0.1)) co_return;
    co_await check_folds(client_, 3);
    co_await wait_for_convergence();
  }

  Task<> check_layout(const TreeEntry& entry) {
    if (entry.entry.type != FileType::kRegular) co_return;
    CO_ASSERT_ASSIGN(const LayoutReport report, co_await admin_.describe_layout(entry.entry.inode_id));
    EXPECT_TRUE(is_file_synchronized(report.layout) &&
                (report.is_protected || !has_redundancy(report.layout)))
        << "no convergence: " << entry.path << " is not protected";
    CO_ASSERT_ASSIGN(const VerifyReport verification, co_await admin_.verify_mirrors(entry.entry.inode_id));
    for (const VerifyFinding& finding : verification.findings) {
      ADD_FAILURE() << "wrong mirror " << to_integer(finding.mirror_id) << " of " << entry.path << ": "
                    << finding.reason;
    }
    fault_tolerances_[entry.path] = report.fault_tolerance;
  }

  Task<> check_layouts() {
    EXPECT_EQ(unplaceable_file_count_, 0) << "no convergence: files stay unplaceable";
    const auto report_error = [](const std::string& path, const Error& error) {
      ADD_FAILURE() << path << ": " << error.message;
    };
    co_await walk_tree(
        client_.get_namespace(), {}, kRootInode, "",
        {.visit_entry = std::bind_front(&FinalChecker::check_layout, this), .report_error = report_error});
  }

  Task<> check_invariants() {
    CO_ASSERT_ASSIGN(const CheckReport report, co_await check_cluster(client_.get_namespace(), connection_));
    for (const std::string& violation : report.violations) ADD_FAILURE() << "fsck: " << violation;
  }

  Task<> check_reservations() {
    const std::string& name = run_.cluster.get_storage_names().front();
    const bool is_small = run_.cluster.get_storage_options(name).targets.front().capacity_bytes <= 4 * kMiB;
    if (is_small && !run_.should_delete_all_files && draw_boolean(0.2))
      co_await check_full_cluster(run_.cluster, client_);
  }

  // The reported protection must be real, whatever the history of the file.
  Task<> check_fault_tolerance() {
    std::vector<std::string> names = run_.cluster.get_storage_names();
    std::ranges::shuffle(names, get_runtime().get_random());
    for (uint32_t killed_count = 1; killed_count <= 2; ++killed_count) {
      for (const std::string& name :
           run_.cluster.list_domain_servers(run_.cluster.get_domain_name(names.front()))) {
        run_.cluster.get_host(name).kill();
        std::erase(names, name);
      }
      for (const auto& [path, fault_tolerance] : fault_tolerances_) {
        if (fault_tolerance < killed_count) continue;
        increment_counter("check: read after the loss of a domain");
        EXPECT_OK(co_await client_.get_file({}, path)) << "data loss within tolerance";
      }
    }
    for (const std::string& name : run_.cluster.get_storage_names()) {
      if (std::ranges::count(names, name) == 0) run_.cluster.start_node(name);
    }
    CO_ASSERT_OK(co_await run_.cluster.wait_until_ready());
    const auto paths = std::views::keys(fault_tolerances_);
    co_await check_safety_reports(run_.cluster, client_, {paths.begin(), paths.end()});
  }

  Task<> check_space_returns() {
    increment_counter("check: space returns");
    for (const auto& [path, fault_tolerance] : fault_tolerances_) {
      CO_ASSERT_ASSIGN(const Link link, co_await client_.resolve_link({}, path));
      CO_ASSERT_OK(co_await client_.get_namespace().unlink({}, link.directory_id, link.name));
    }
    if (get_hooks().has_default_trash) {
      CO_ASSERT_OK(co_await purge_trash(client_, "/"));
    }
    for (const TimePoint deadline = get_time() + kConvergenceTimeout;; co_await sleep_for(1s)) {
      CO_ASSERT_ASSIGN(const ShardStatus status, co_await get_file_status(connection_));
      CO_ASSERT_ASSIGN(const std::vector<TargetReport> targets, co_await list_working_targets());
      uint64_t blob_count = 0;
      for (const TargetReport& target : targets) blob_count += target.status.blob_count;
      if (blob_count == 0 && status.counts == FileCounts()) co_return;
      CO_ASSERT_LT(get_time(), deadline)
          << "leak: " << status.counts.file_count << " files remain, with " << status.counts.blob_count
          << " blobs, and the disks hold " << blob_count;
    }
  }

  FinishedRun run_;
  Client& client_;
  ClusterConnection& connection_;
  FileAdmin admin_{client_.get_shard_caller(), {}};
  uint64_t unplaceable_file_count_ = 0;
  std::map<InodeId, LostFile> lost_files_;
  std::map<InodeId, LostFile> flagged_files_;
  std::map<std::string, uint32_t> fault_tolerances_;  // Of every regular file, by path.
};

}  // namespace

Task<> run_final_checks(FinishedRun run) { co_await FinalChecker(std::move(run)).run_checks(); }

}  // namespace ridge
