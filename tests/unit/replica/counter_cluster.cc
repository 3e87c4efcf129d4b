#include "unit/replica/counter_cluster.h"

#include <absl/cleanup/cleanup.h>

#include "base/key_encoding.h"
#include "replica/group_store.h"
#include "replica/write_list.h"

namespace ridge {
namespace {

constexpr uint16_t kPort = 7000;

uint64_t read_number(Transaction& transaction, std::string_view key) {
  return std::stoull(transaction.get(key).value_or("0"));
}

class CounterService final : public LeaderService {
 public:
  CounterService(Leadership& leadership, RpcServer& server)
      : leadership_(leadership), service_(server, get_route(leadership.get_shard_id())) {
    Transaction& transaction = leadership.begin_transaction();
    transaction.scan("n", "o", [this](std::string_view /*key*/, std::string_view value) {
      total_ += std::stoull(std::string(value));
      return true;
    });
    EXPECT_EQ(read_number(transaction, "total"), total_) << "a deferred write was not atomic with its entry";
    leadership.commit_transaction_without_waiting();
    service_.add_handler(this, &CounterService::handle_request);
  }

  void flush_deferred_writes(Transaction& transaction) override {
    transaction.put("total", std::to_string(total_));
  }

 private:
  Task<Result<CounterRequest::Reply>> handle_request(const Identity& /*caller*/, CounterRequest request) {
    if (request.amount != 0) co_await leadership_.wait_for_capacity();
    Transaction& transaction = leadership_.begin_transaction();
    const std::string key = make_key('n', request.counter_id);
    const std::string prefix = make_key('c', request.counter_id);
    uint64_t value = read_number(transaction, key);
    std::vector<std::string> copy_keys;
    transaction.scan(prefix, get_prefix_end(prefix), [&](std::string_view copy_key, std::string_view copy) {
      EXPECT_EQ(copy, std::to_string(value));
      copy_keys.emplace_back(copy_key);
      return true;
    });
    EXPECT_EQ(copy_keys.size(), read_number(transaction, make_key('s', request.counter_id)));
    if (request.amount != 0) {
      value += request.amount;
      total_ += request.amount;
      for (std::string& copy_key : copy_keys) transaction.erase(std::move(copy_key));
      for (uint32_t index = 0; index < request.copy_count; ++index) {
        transaction.put(make_key(prefix, index), std::to_string(value));
      }
      transaction.put(make_key('s', request.counter_id), std::to_string(request.copy_count));
      transaction.put(key, std::to_string(value));
    }
    co_await leadership_.commit_transaction();
    co_return CounterRequest::Reply{value};
  }

  Leadership& leadership_;
  uint64_t total_ = 0;
  RpcService service_;
};

class StallingStore final : public KeyValueStore {
 public:
  StallingStore(std::unique_ptr<KeyValueStore> store, std::function<bool()> is_stalled)
      : store_(std::move(store)), is_stalled_(std::move(is_stalled)) {}

  std::optional<std::string> get(std::string_view key) override { return store_->get(key); }
  std::unique_ptr<StoreCursor> scan(std::string_view begin, std::string_view end) override {
    return store_->scan(begin, end);
  }
  std::unique_ptr<StoreSnapshot> take_snapshot(const std::string& prefix) override {
    return store_->take_snapshot(prefix);
  }
  bool try_write(std::span<const StoreWrite> batch) override {
    return !is_stalled_() && store_->try_write(batch);
  }
  Task<Status> flush() override { return store_->flush(); }
  Task<Status> verify_files() override { return store_->verify_files(); }
  Status get_background_status() const override { return store_->get_background_status(); }

 private:
  std::unique_ptr<KeyValueStore> store_;
  std::function<bool()> is_stalled_;
};

}  // namespace

Task<> CounterCluster::start(size_t node_count, size_t voter_count, uint32_t group_count) {
  while (nodes_.size() < node_count) nodes_.push_back({MetaNodeId{++last_node_id_}});
  std::vector<GroupDefinition> groups;
  for (uint32_t group = 0; group < group_count; ++group) {
    const ShardId shard_id{group + 1};
    for (size_t rank = 0; rank < voter_count; ++rank) {
      member_indexes_[shard_id].push_back((group + rank) % voter_count);
    }
    groups.push_back({shard_id, list_members(shard_id)});
  }
  for (size_t index = 0; index < node_count; ++index) {
    if (index < voter_count) co_await run_on_host(get_host(index), [&] { return format_node(groups); });
    start_node(index);
  }
}

CounterCluster::~CounterCluster() {
  for (size_t index = 0; index < nodes_.size(); ++index) get_host(index).kill();
}

Task<> CounterCluster::format_node(std::vector<GroupDefinition> groups) {
  CO_ASSERT_ASSIGN(const auto store, co_await open_memory_store("/store"));
  CO_ASSERT_OK(co_await format_groups(*store, std::move(groups)));
}

Task<> CounterCluster::run_node(size_t index) {
  CO_ASSERT_ASSIGN(auto memory_store, co_await open_memory_store("/store"));
  StallingStore store(std::move(memory_store), [&] {
    return stalled_node_index == index || get_simulator().get_scheduler().draw_boolean(stall_probability);
  });
  CO_ASSERT_ASSIGN(auto listener, get_runtime().get_network().listen(get_member(index).address));
  RpcServer server(std::move(listener), secret_, {.is_tls_enabled = false});
  RpcClient client(derive_key(secret_, {.role = Role::kServer}), {.is_tls_enabled = false});
  ReplicaHostOptions host_options = options;
  host_options.self = get_member(index);
  const auto create_service = [&](Leadership& leadership) {
    return std::make_unique<CounterService>(leadership, server);
  };
  CO_ASSERT_ASSIGN(const auto host,
                   co_await ReplicaHost::open(host_options, server, client, store, create_service));
  nodes_[index].host = host.get();
  nodes_[index].store = &store;
  const absl::Cleanup forget_node = [&] { nodes_[index] = {nodes_[index].id}; };
  publish_members();
  const Error error = co_await host->wait_for_failure();
  failures[index] = error.code;
}

SimulatedHost& CounterCluster::get_host(size_t index) const {
  return get_simulator().get_host(get_member(index).address.host);
}

GroupMember CounterCluster::get_member(size_t index) const {
  return {nodes_[index].id, {fmt::format("meta-{}", index), kPort}};
}

std::vector<GroupMember> CounterCluster::list_members(ShardId shard_id) const {
  std::vector<GroupMember> members;
  for (const size_t index : member_indexes_.at(shard_id)) members.push_back(get_member(index));
  return members;
}

std::optional<GroupStatus> CounterCluster::get_status(size_t index, ShardId shard_id) const {
  if (nodes_[index].host == nullptr) return std::nullopt;
  for (const GroupStatus& status : nodes_[index].host->get_status()) {
    if (status.shard_id == shard_id) return status;
  }
  return std::nullopt;
}

std::optional<size_t> CounterCluster::find_leader(ShardId shard_id) const {
  std::optional<size_t> leader_index;
  uint64_t term = 0;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const std::optional<GroupStatus> status = get_status(index, shard_id);
    if (!status || status->role != ReplicaRole::kLeader || status->term < term) continue;
    leader_index = index;
    term = status->term;
  }
  return leader_index;
}

std::string CounterCluster::dump_group(size_t index, ShardId shard_id) const {
  KeyValueStore& store = *nodes_[index].store;
  GroupStore group_store(store, shard_id, (*GroupStore::load_records(store))[shard_id]);
  return read_snapshot_part(*group_store.scan("", "\xff"), 0, SIZE_MAX).write_list;
}

void CounterCluster::corrupt_group(size_t index, ShardId shard_id) {
  KeyValueStore& store = *nodes_[index].store;
  GroupStore group_store(store, shard_id, (*GroupStore::load_records(store))[shard_id]);
  std::string list;
  append_write(list, "x", "written by no transaction");
  const Bytes bytes = Bytes::take_string(std::move(list));
  EXPECT_TRUE(group_store.try_apply({&bytes, 1}, group_store.get_applied()));
}

bool CounterCluster::is_converged() const {
  for (const auto& [shard_id, indexes] : member_indexes_) {
    if (find_leader(shard_id) != indexes.front()) return false;
    const uint64_t last_index = get_status(indexes.front(), shard_id)->last_index;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const std::optional<GroupStatus> status = get_status(index, shard_id);
      if (status.has_value() != (std::ranges::count(indexes, index) != 0)) return false;
      if (!status) continue;
      if (status->role == ReplicaRole::kRecovering || status->applied_index != last_index ||
          status->voters != list_members(shard_id)) {
        return false;
      }
    }
    for (const size_t index : indexes) {
      EXPECT_TRUE(dump_group(index, shard_id) == dump_group(indexes.front(), shard_id)) << "replicas differ";
    }
  }
  return true;
}

void CounterCluster::start_node(size_t index) {
  if (get_host(index).has_running_process()) return;
  get_host(index).start_process([this, index] { return run_node(index); });
}

void CounterCluster::wipe_node(size_t index) {
  get_host(index).crash();
  get_host(index).get_disk().wipe();
  nodes_[index].id = MetaNodeId{++last_node_id_};
  ++epoch_;
  publish_members();
}

void CounterCluster::set_members(ShardId shard_id, std::vector<size_t> indexes) {
  member_indexes_[shard_id] = std::move(indexes);
  ++epoch_;
  publish_members();
}

void CounterCluster::publish_members() {
  for (const Node& node : nodes_) {
    for (const auto& [shard_id, indexes] : member_indexes_) {
      if (node.host != nullptr) node.host->set_desired_members(shard_id, epoch_, list_members(shard_id));
    }
  }
}

Task<Result<uint64_t>> CounterCluster::call_node(size_t index, ShardId shard_id, CounterRequest request) {
  RIDGE_CO_ASSIGN(const auto reply,
                  co_await client_.call(get_member(index).address, get_route(shard_id), request));
  co_return reply.value;
}

Task<uint64_t> CounterCluster::call_leader(ShardId shard_id, CounterRequest request) {
  for (;; co_await sleep_for(10ms)) {
    const std::optional<size_t> index = find_leader(shard_id);
    if (!index) continue;
    if (const Result<uint64_t> value = co_await call_node(*index, shard_id, request)) co_return *value;
  }
}

}  // namespace ridge
