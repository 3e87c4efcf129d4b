#include "simulation/cluster/failover_check.h"

#include "client/client.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"

namespace ridge {
namespace {

constexpr uint32_t kShardCount = 10;
constexpr Duration kMaxMetadataStall = 2s;
constexpr Duration kMaxStorageStall = 1s;
// A new leader then waits 1.5 s, as it does for a mount, and that is longer than an election.
constexpr Duration kLeaseValidityPeriod = 1200ms;
constexpr Policy kPolicy{1, {2, 2}, SyncMode::kImmediate};

using NodeNames = std::vector<std::string>;

class FailoverCheck {
 public:
  explicit FailoverCheck(Simulator& simulator)
      : network_(simulator.get_network()),
        cluster_(simulator, {.meta_count = 5,
                             .storage_count = 25,
                             .servers_per_domain = 5,
                             .thread_count = draw_value({1U, 2U}),
                             .shard_count = kShardCount,
                             .meta = {.shard = {.lease_validity_period = kLeaseValidityPeriod}}}) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    // A handover to a preferred leader also waits for leases, and would count as a stall of the fault.
    co_await sleep_for(5s);
    for (std::unique_ptr<Client>& client : clients_) {
      CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = cluster_.get_connection_options(),
                                                         .uses_leases = &client == &clients_.front()}));
    }
    // New directories rotate over the shards.
    for (uint32_t index = 0; index < kShardCount; ++index) {
      CO_ASSERT_ASSIGN(const InodeReply directory, co_await make_directory(*clients_.back(), kRootInode));
      directory_ids_.push_back(directory.attributes.inode_id);
    }
    const ShardId shard_id = get_shard_id(directory_ids_.front());
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster_.find_leader_name(shard_id));
    const std::string& server_name = draw_element(cluster_.get_storage_names());
    const uint32_t kind = draw_integer(0, 3);
    if (kind == 0)
      co_await check_stalls(cluster_.list_domain_servers(cluster_.get_domain_name(server_name)),
                            kMaxStorageStall);
    else if (kind == 1)
      co_await check_leases(leader_name);
    else
      co_await check_stalls(NodeNames(1, leader_name), kMaxMetadataStall);
  }

 private:
  Task<Result<InodeReply>> make_directory(Client& client, InodeId parent_id) {
    return client.get_namespace().make_directory({}, parent_id, std::to_string(name_count_++), 0755);
  }

  void isolate_from_group(const std::string& name) {
    for (const std::string& peer_name : cluster_.get_meta_names()) {
      if (peer_name == name) continue;
      network_.block(name, peer_name);
      network_.block(peer_name, name);
    }
  }

  void inject_fault(const std::string& name, uint32_t kind) {
    if (kind == 0) cluster_.get_host(name).kill();
    if (kind == 1) cluster_.get_host(name).pause();
    if (kind == 2) network_.isolate(name);
    if (kind == 3) network_.block("*", name);
    if (kind == 4) network_.block(name, "*");
    if (kind == 5) isolate_from_group(name);
  }

  Task<Status> make_call(Client& client) {
    const InodeId directory_id = draw_element(directory_ids_);
    const uint32_t kind = draw_integer(0, 2);
    if (kind == 0) RIDGE_CO_TRY(co_await make_directory(client, directory_id));
    if (kind == 1) RIDGE_CO_TRY(co_await read_link_count(client, directory_id));
    if (kind != 2) co_return {};
    const Link link{directory_id, std::to_string(name_count_++)};
    const PutOptions options{.policy = kPolicy};
    RIDGE_CO_TRY(co_await client.put_file({}, link, Bytes::take_string(std::string(20'000, 'x')), options));
    co_return {};
  }

  Task<> measure_call(Duration max_stall) {
    const TimePoint start_time = get_time();
    EXPECT_OK(co_await make_call(*draw_element(clients_)));
    EXPECT_LE((get_time() - start_time) / 1ms, max_stall / 1ms) << "long stall";
  }

  Task<> check_stalls(NodeNames names, Duration max_stall) {
    const uint32_t fault_kind = draw_integer(0, names.size() == 1 ? 5 : 4);
    increment_counter(fmt::format("check: stalls with fault {} of {} nodes", fault_kind, names.size()));
    TaskGroup calls;
    for (int index = 0; index < 200; ++index) {
      if (index == 100) {
        for (const std::string& name : names) inject_fault(name, fault_kind);
      }
      calls.spawn(measure_call(max_stall));
      co_await sleep_for(get_random_duration(0s, 60ms));
    }
    co_await calls.join();
  }

  static Task<Result<uint64_t>> read_link_count(Client& client, InodeId directory_id) {
    RIDGE_CO_ASSIGN(const InodeReply reply, co_await client.get_namespace().get_inode(
                                                {}, directory_id, {.should_lease_directory = true}));
    co_return reply.attributes.link_count;
  }

  Task<> poll_link_count() {
    for (;; co_await sleep_for(10ms))
      EXPECT_OK(co_await read_link_count(*clients_.front(), directory_ids_.front()));
  }

  // The holder renews its lease without a log entry, and learns of no recall.
  Task<> check_leases(std::string leader_name) {
    increment_counter("check: leases of a replaced leader");
    TaskGroup reader;
    reader.spawn(poll_link_count());
    co_await sleep_for(get_random_duration(2s, 4s));
    inject_fault(leader_name, draw_value({1U, 2U, 5U}));
    reader.cancel_all();
    CO_ASSERT_OK(co_await make_directory(*clients_.back(), directory_ids_.front()));
    CO_ASSERT_ASSIGN(const uint64_t link_count,
                     co_await read_link_count(*clients_.front(), directory_ids_.front()));
    EXPECT_EQ(link_count, 3U) << "stale read after a failover";
  }

  SimulatedNetwork& network_;
  SimulatedCluster cluster_;
  std::array<std::unique_ptr<Client>, 3> clients_;  // The first uses leases.
  std::vector<InodeId> directory_ids_;
  uint64_t name_count_ = 0;
};

}  // namespace

Task<> check_failover(Simulator& simulator) { co_await FailoverCheck(simulator).run_check(); }

}  // namespace ridge
