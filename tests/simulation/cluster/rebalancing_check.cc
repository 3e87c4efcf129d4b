#include "simulation/cluster/rebalancing_check.h"

#include <set>

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

constexpr uint32_t kGroupSize = 6;
constexpr uint64_t kCapacityBytes = 4 * kMiB;
constexpr Duration kConvergenceTimeout = 5min;
constexpr char kDownServerName[] = "storage-0";

class RebalancingCheck {
 public:
  explicit RebalancingCheck(Simulator& simulator)
      : cluster_(simulator, {.storage_count = group_count_ * kGroupSize,
                             .thread_count = 1,
                             .shard_count = 2,
                             .meta = {.root = {.failure_delay = 24h, .placement_group_size = kGroupSize},
                                      .files = {.deletion_grace_period = 500ms, .rebalance_interval = 2s}},
                             .target = {.capacity_bytes = kCapacityBytes}}) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    CO_ASSERT_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
    co_await write_files();
    co_await check_outage();
    if (testing::Test::HasFailure()) co_return;
    for (const File& file : files_) {
      CO_ASSERT_ASSIGN(const FileContents contents, co_await client_->get_file({}, file.link));
      EXPECT_TRUE(contents.data.to_string() == file.contents) << "corrupt read of " << file.link.name;
    }
    CO_ASSERT_ASSIGN(const CheckReport report,
                     co_await check_cluster(client_->get_namespace(), get_connection()));
    EXPECT_EQ(report.violations, std::vector<std::string>()) << "fsck";
  }

 private:
  struct File {
    Link link;
    InodeId inode_id{};
    std::string contents;
  };

  struct Placement {
    uint32_t fault_tolerance = 0;
    std::set<std::string> server_names;
    std::set<DomainId> domain_ids;
    std::set<PlacementGroupId> group_ids;
  };

  ClusterConnection& get_connection() { return client_->get_connection(); }

  // Resync separates the mirrors of a chunk by itself, unless the unused domains are nearly full.
  Task<> write_files() {
    const bool should_fill = group_count_ == 1;
    const std::vector<Policy> policies = {{2}, {1, {2, 1}}, {1, {2, 2}}, {2, {2, 1}}};
    while (should_fill || files_.size() < 80) {
      File file{{kRootInode, std::to_string(files_.size())},
                {},
                std::string(draw_value({40'000, 80'000}), static_cast<char>('A' + files_.size()))};
      Policy policy = draw_element(policies);
      policy.sync_mode = SyncMode::kImmediate;
      const Result<Attributes> attributes = co_await client_->put_file(
          {}, file.link, ByteChain(Bytes::copy_from(file.contents)), {.policy = policy});
      if (should_fill && attributes.has_error_code(ErrorCode::kNoSpace)) break;
      CO_ASSERT_OK(attributes);
      file.inode_id = attributes->inode_id;
      files_.push_back(std::move(file));
    }
    CO_ASSERT_OK(co_await wait_for_resync(get_connection()));
  }

  Task<Result<std::vector<Placement>>> list_placements() {
    RIDGE_CO_TRY(co_await get_connection().refresh_map());
    FileAdmin admin(client_->get_shard_caller(), {});
    std::vector<Placement> placements;
    for (const File& file : files_) {
      RIDGE_CO_ASSIGN(const LayoutReport report, co_await admin.describe_layout(file.inode_id));
      Placement& placement = placements.emplace_back(report.fault_tolerance);
      for (const MirrorReport& mirror : report.mirrors)
        placement.server_names.insert(mirror.server_names.begin(), mirror.server_names.end());
      const ClusterMap& map = *get_connection().get_map();
      for (const TargetInfo& target : map.targets) {
        if (!placement.server_names.contains(std::string(get_server_name(map, target.id)))) continue;
        placement.domain_ids.insert(target.domain_id);
        placement.group_ids.insert(target.group_id);
      }
    }
    co_return placements;
  }

  // With one group, the new servers may all be in the failure domain of the one that is down.
  void add_servers() {
    for (uint32_t count = draw_integer(1, 4); count > 0; --count) {
      const std::string& name =
          new_names_.emplace_back(fmt::format("storage-{}", cluster_.get_storage_names().size()));
      if (group_count_ == 1 && draw_boolean(0.5))
        cluster_.get_storage_options(name).failure_domain = cluster_.get_domain_name(kDownServerName);
      cluster_.start_node(name);
    }
  }

  Task<> crash_node(std::string name) {
    co_await sleep_for(get_random_duration(3s, 7s));
    cluster_.get_host(name).crash();
    co_await sleep_for(get_random_duration(0s, 12s));
    cluster_.start_node(name);
  }

  // Resync and relocation soon undo a wrong move, so it checks the layouts all the time.
  Task<> wait_for_moves(const std::vector<Placement>& old_placements) {
    const TimePoint min_end_time = get_time() + 45s;
    for (const TimePoint deadline = get_time() + kConvergenceTimeout;; co_await sleep_for(1s)) {
      CO_ASSERT_ASSIGN(const std::vector<Placement> placements, co_await list_placements());
      size_t moved_file_count = 0;
      for (size_t index = 0; index < files_.size(); ++index) {
        const Placement& placement = placements[index];
        CO_ASSERT_TRUE(placement.domain_ids.size() >= old_placements[index].domain_ids.size())
            << "lower fault tolerance: file " << index << " is in fewer failure domains";
        CO_ASSERT_TRUE(placement.group_ids.size() <= old_placements[index].group_ids.size())
            << "divided stripe of file " << index;
        moved_file_count += std::ranges::any_of(
            new_names_, [&](const std::string& name) { return placement.server_names.contains(name); });
      }
      if (moved_file_count >= 5 && get_time() >= min_end_time) break;
      CO_ASSERT_TRUE(get_time() < deadline) << "no rebalancing while a server is down";
    }
  }

  Task<> check_outage() {
    CO_ASSERT_OK(co_await set_resync_paused(get_connection(), true));
    co_await sleep_for(10s);
    CO_ASSERT_ASSIGN(const std::vector<Placement> old_placements, co_await list_placements());
    cluster_.get_host(kDownServerName).kill();
    co_await sleep_for(10s);
    CO_ASSERT_OK(co_await set_resync_paused(get_connection(), false));
    add_servers();
    TaskGroup faults;
    for (const auto& names : {cluster_.get_meta_names(), new_names_, {"storage-1"}}) {
      if (draw_boolean(0.5)) faults.spawn(crash_node(draw_element(names)));
    }
    co_await wait_for_moves(old_placements);
    co_await faults.join();
    if (testing::Test::HasFailure()) co_return;
    // The returning server may become a source.
    CO_ASSERT_OK(co_await set_resync_paused(get_connection(), true));
    co_await sleep_for(10s);
    cluster_.start_node(kDownServerName);
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    CO_ASSERT_ASSIGN(const std::vector<Placement> placements, co_await list_placements());
    for (size_t index = 0; index < files_.size(); ++index) {
      const Placement& old_placement = old_placements[index];
      const Placement& placement = placements[index];
      EXPECT_GE(placement.fault_tolerance, old_placement.fault_tolerance)
          << "lower fault tolerance of file " << index;
      // Resync may separate the mirrors of a file that was written when few domains had space.
      if (placement.domain_ids.size() > old_placement.domain_ids.size()) continue;
      EXPECT_EQ(placement.server_names.contains(kDownServerName),
                old_placement.server_names.contains(kDownServerName))
          << "rebuild for a server that was only down: file " << index;
      increment_counter("check: files moved during an outage",
                        placement.server_names != old_placement.server_names);
    }
    CO_ASSERT_OK(co_await set_resync_paused(get_connection(), false));
  }

  uint32_t group_count_ = draw_integer(1, 2);
  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_;
  std::vector<File> files_;
  std::vector<std::string> new_names_;
};

}  // namespace

Task<> check_rebalancing(Simulator& simulator) { co_await RebalancingCheck(simulator).run_check(); }

}  // namespace ridge
