#include "simulation/cluster/power_cut_check.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "backup/create.h"
#include "node/disk_sequence.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"
#include "support/restored_cluster.h"

namespace ridge {
namespace {

constexpr Duration kServiceTimeout = 90s;
// Longer than a metadata thread takes to store its next disk sequence on the witnesses.
constexpr Duration kRecordTime = 3s;

using NodeNames = std::vector<std::string>;

class PowerCutCheck {
 public:
  explicit PowerCutCheck(Simulator& simulator) : cluster_(simulator, draw_options()) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    if (draw_boolean(0.25)) co_await restore_backup();
    meta_names_ = cluster_.get_meta_names();
    std::ranges::shuffle(meta_names_, get_runtime().get_random());
    if (draw_boolean(0.25)) co_await recover_old_disk(draw_element(meta_names_));
    CO_ASSERT_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
    co_await sleep_for(kRecordTime);
    select_storage_faults();

    const bool has_override =
        cluster_.get_connection().get_map()->meta_thread_count == 1 && draw_boolean(0.2);
    const uint32_t old_disk_count = has_override ? 0 : draw_value({0, 0, 1, 2});
    if (has_override) co_await override_groups();
    if (old_disk_count > 0) co_await prepare_old_disks(old_disk_count);
    TaskGroup writer;
    writer.spawn(create_names());
    co_await sleep_for(get_random_duration(0s, 2s));
    co_await cut_power();
    writer.cancel_all();
    client_.reset();
    for (const auto& [name, image] : images_) cluster_.get_host(name).get_disk().restore_snapshot(image);
    co_await restore_power();

    const std::optional<bool> has_service = co_await with_timeout(kServiceTimeout, check_names());
    increment_counter(has_service ? "check: service without one voter" : "check: wait for a silent voter");
    if (!has_override && old_disk_count == 0 && has_witness_majority_)
      EXPECT_TRUE(has_service) << "no service after a power cut";

    set_voter_isolated(false);
    for (const std::string& name : list_node_names()) cluster_.start_node(name);
    CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "no convergence after a power cut";
    EXPECT_TRUE(co_await with_timeout(kServiceTimeout, check_names())) << "no convergence after a power cut";
  }

 private:
  static SimulatedClusterOptions draw_options() {
    return {.meta_count = 5,
            .storage_count = draw_value({4U, 6U, 12U}),
            .servers_per_domain = draw_value({1U, 1U, 2U}),
            .thread_count = draw_value({1U, 1U, 2U}),
            .shard_count = draw_integer(1, 3),
            .meta = {},
            .has_trash = get_hooks().has_default_trash};
  }

  const std::string& get_silent_name() const { return meta_names_.front(); }

  NodeNames list_node_names() const {
    NodeNames names = cluster_.get_storage_names();
    names.insert(names.end(), meta_names_.begin(), meta_names_.end());
    return names;
  }

  void save_image(const std::string& name) {
    images_[name] = cluster_.get_host(name).get_disk().take_snapshot();
  }

  // The new disks have lower sequences than the witnesses, under the same node ids.
  Task<> restore_backup() {
    increment_counter("fault: restore before a power cut");
    CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
    CO_ASSERT_OK(co_await create_backup(cluster_.get_connection(), "/backups/metadata"));
    co_await sleep_for(get_random_duration(0s, 20s));
    co_await restore_metadata(cluster_, {"/backups/metadata"});
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
  }

  // A disk that has caught up must count as current again.
  Task<> recover_old_disk(std::string name) {
    SimulatedHost& host = cluster_.get_host(name);
    const DiskSnapshot image = host.get_disk().take_snapshot();
    co_await sleep_for(20s);
    host.crash();
    host.get_disk().restore_snapshot(image);
    cluster_.start_node(name);
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
  }

  // Either a majority of the witnesses returns, with at least one current disk, or only a minority does.
  void select_storage_faults() {
    const ClusterMap& map = *cluster_.get_connection().get_map();
    std::vector<WitnessAddress> witnesses = select_witnesses(map);
    std::ranges::shuffle(witnesses, get_runtime().get_random());
    const auto count = static_cast<uint32_t>(witnesses.size());
    has_witness_majority_ = draw_boolean(0.8);
    const uint32_t dead_count =
        has_witness_majority_ ? draw_integer(0, (count - 1) / 2) : draw_integer((count + 1) / 2, count);
    const uint32_t old_count = draw_boolean(0.5) ? 0 : count - dead_count - has_witness_majority_;
    for (uint32_t index = 0; index < dead_count + old_count; ++index) {
      const std::string name = get_server_name(map, witnesses[index].target_id);
      if (index < dead_count)
        dead_names_.insert(name);
      else
        save_image(name);
    }
    if (old_count > 0) increment_counter("fault: old witness disks");
  }

  // The four other disks are current, but their history has been discarded.
  Task<> override_groups() {
    increment_counter("fault: override before a power cut");
    for (const std::string& name : meta_names_ | std::views::drop(1)) cluster_.get_host(name).crash();
    co_await sleep_for(3s);
    for (uint32_t id = 0; id <= cluster_.get_connection().get_map()->get_shard_count(); ++id)
      CO_ASSERT_OK(co_await force_sole_voter(cluster_, get_silent_name(), ShardId{id}));
    CO_ASSERT_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
    CO_ASSERT_OK(co_await create_name());
    co_await sleep_for(kRecordTime);
  }

  // Only the silent node and the two after it get the following changes. Of the disks of those two, at most
  // one is from the last seconds.
  Task<> prepare_old_disks(uint32_t count) {
    increment_counter(fmt::format("fault: power cut with {} old metadata disks", count));
    for (const std::string& name : meta_names_ | std::views::drop(3)) cluster_.get_host(name).crash();
    const bool has_recent_image = draw_boolean(0.5);
    if (count == 2) save_image(meta_names_[2]);
    if (!has_recent_image) save_image(meta_names_[1]);
    co_await sleep_for(kRecordTime);
    if (has_recent_image) save_image(meta_names_[1]);
    CO_ASSERT_OK(co_await create_name());
  }

  Task<Status> create_name() {
    std::string name = fmt::format("directory-{}", attempt_count_++);
    RIDGE_CO_TRY(co_await create_directory(*client_, name));
    acknowledged_names_.push_back(std::move(name));
    co_return {};
  }

  Task<> create_names() {
    for (;; co_await sleep_for(get_random_duration(0s, 200ms))) std::ignore = co_await create_name();
  }

  Task<> crash_host(std::string name, Duration max_delay) {
    co_await sleep_for(get_random_duration(0s, max_delay));
    cluster_.get_host(name).crash();
  }

  // The silent node may keep running, as the leader of some groups.
  Task<> cut_power() {
    increment_counter("fault: power cut");
    const bool is_voter_running = draw_boolean(0.3);
    const auto max_delay = draw_value<Duration>({0s, 0s, 100ms, 5s});
    TaskGroup tasks;
    for (const std::string& name : list_node_names()) {
      if (!is_voter_running || name != get_silent_name()) tasks.spawn(crash_host(name, max_delay));
    }
    co_await tasks.join();
    if (is_voter_running) set_voter_isolated(true);
  }

  void set_voter_isolated(bool is_isolated) {
    if (std::exchange(is_voter_isolated_, is_isolated) == is_isolated) return;
    SimulatedNetwork& network = get_simulator().get_network();
    const auto change_link = is_isolated ? &SimulatedNetwork::block : &SimulatedNetwork::unblock;
    for (const std::string& name : meta_names_ | std::views::drop(1)) {
      (network.*change_link)(name, get_silent_name());
      (network.*change_link)(get_silent_name(), name);
    }
  }

  // The power may fail again during the recovery.
  Task<> restore_power() {
    NodeNames names = list_node_names();
    std::erase_if(names,
                  [&](const auto& name) { return name == get_silent_name() || dead_names_.contains(name); });
    for (uint32_t cut_count = draw_value({0, 0, 1, 2});; --cut_count) {
      spdlog::info("the power returns, except for {}", get_silent_name());
      for (const std::string& name : names) cluster_.start_node(name);
      if (cut_count == 0) co_return;
      co_await sleep_for(get_random_duration(0s, 40s));
      increment_counter("fault: repeated power cut");
      for (const std::string& name : names) cluster_.get_host(name).crash();
    }
  }

  // Returns true once the cluster has answered for every name, and has accepted a new one.
  Task<bool> check_names() {
    for (;; co_await sleep_for(1s)) {
      auto client = co_await Client::connect({.connection = cluster_.get_connection_options()});
      if (!client) continue;
      client_ = std::move(*client);
      Status status;
      for (size_t index = 0; status && index < acknowledged_names_.size(); ++index) {
        const Result<InodeReply> entry =
            co_await client_->get_namespace().lookup({}, kRootInode, acknowledged_names_[index]);
        if (!entry) status = entry.error();
        EXPECT_FALSE(entry.has_error_code(ErrorCode::kNotFound) ||
                     entry.has_error_code(ErrorCode::kStaleHandle))
            << "stale read after a power cut: " << acknowledged_names_[index] << " is missing";
      }
      if (testing::Test::HasFailure() || (status && co_await create_name())) co_return true;
    }
  }

  SimulatedCluster cluster_;
  NodeNames meta_names_;  // In random order.
  std::set<std::string> dead_names_;
  std::map<std::string, DiskSnapshot> images_;
  bool has_witness_majority_ = false;
  bool is_voter_isolated_ = false;
  std::unique_ptr<Client> client_;
  std::vector<std::string> acknowledged_names_;
  uint64_t attempt_count_ = 0;
};

}  // namespace

Task<> check_power_cut(Simulator& simulator) { co_await PowerCutCheck(simulator).run_check(); }

}  // namespace ridge
