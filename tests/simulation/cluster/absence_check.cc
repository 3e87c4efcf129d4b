#include "simulation/cluster/absence_check.h"

#include <algorithm>

#include "cluster/map_changes.h"
#include "cluster/operator_command.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

// Longer than the witnesses take to store a disk sequence, and than a node takes to record an absence.
constexpr Duration kRecordTime = 3s;
constexpr Duration kReplicaMoveTime = 20s;
constexpr Duration kServiceTimeout = 90s;

using NodeNames = std::vector<std::string>;

class AbsenceCheck {
 public:
  explicit AbsenceCheck(Simulator& simulator)
      : cluster_(simulator, {.meta_count = 7,
                             .thread_count = draw_value({1U, 2U}),
                             .shard_count = draw_integer(1, 3),
                             .meta = {},
                             .has_trash = get_hooks().has_default_trash}) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    co_await sleep_for(kRecordTime);
    const NodeNames initial_names = list_root_voters();
    if (draw_boolean(0.5)) {
      CO_ASSERT_OK(co_await remove_node(draw_element(initial_names)));
      CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    }
    // The last one is removed. If it has joined the group, it has an absence record from before that.
    NodeNames names = list_root_voters();
    std::ranges::shuffle(names, get_runtime().get_random());
    std::ranges::stable_partition(
        names, [&](const std::string& name) { return std::ranges::count(initial_names, name) > 0; });

    for (const std::string& name : {names[0], names[1]}) cluster_.get_host(name).crash();
    std::map<std::string, DiskSnapshot> old_disks;
    for (const std::string& name : {names[2], names[3]})
      old_disks[name] = cluster_.get_host(name).get_disk().take_snapshot();
    CO_ASSERT_OK(co_await remove_node(names.back()));
    co_await sleep_for(kReplicaMoveTime);
    CO_ASSERT_OK(co_await send_operator_command(cluster_.get_connection(), SetResyncPausedRequest{true}));
    co_await sleep_for(kRecordTime);

    for (const std::string& name : cluster_.get_meta_names()) cluster_.get_host(name).crash();
    for (const auto& [name, disk] : old_disks) cluster_.get_host(name).get_disk().restore_snapshot(disk);
    for (const std::string& name : names) cluster_.start_node(name);
    const Status status = co_await check_setting();
    increment_counter(status ? "check: service without the successor" : "check: wait for the successor");

    for (const std::string& name : cluster_.get_meta_names()) cluster_.start_node(name);
    EXPECT_OK(co_await check_setting()) << "no convergence after a power cut";
  }

 private:
  NodeNames list_root_voters() {
    const ClusterMap& map = *cluster_.get_connection().get_map();
    NodeNames names;
    for (const MetaNodeId id : map.shards.front().replicas) names.push_back(find_meta_node(map, id)->name);
    return names;
  }

  Task<Status> remove_node(std::string name) {
    ClusterConnection& connection = cluster_.get_connection();
    RIDGE_CO_ASSIGN(const MapEpochReply reply,
                    co_await send_operator_command(connection, RemoveMetaNodeRequest{name}));
    co_return co_await connection.require_map_epoch(reply.epoch);
  }

  // Returns an error if the root group does not serve within kServiceTimeout.
  Task<Status> check_setting() {
    ConnectionOptions options = cluster_.get_connection_options();
    options.connect_timeout = kServiceTimeout;
    RIDGE_CO_ASSIGN(const auto connection, co_await ClusterConnection::connect(options));
    EXPECT_TRUE(connection->get_settings().is_resync_paused) << "stale read after a power cut";
    co_return {};
  }

  SimulatedCluster cluster_;
};

}  // namespace

Task<> check_absence_records(Simulator& simulator) { co_await AbsenceCheck(simulator).run_check(); }

}  // namespace ridge
