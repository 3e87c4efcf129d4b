#include "node/meta_thread.h"

#include <map>
#include <set>

#include "backup/restore.h"
#include "base/simulation_hooks.h"
#include "cluster/leader_locator.h"
#include "cluster/map_changes.h"
#include "cluster/relay_service.h"
#include "meta/shard_host.h"
#include "node/disk_sequence.h"
#include "node/meta_disk_monitor.h"
#include "node/meta_rebuild.h"
#include "node/moved_members.h"
#include "node/progress_reporter.h"
#include "node/revocation_follower.h"
#include "node/server_connection.h"
#include "node/sole_voter_check.h"
#include "node/version_follower.h"
#include "protocol/meta_probe_messages.h"
#include "raft/incarnation.h"
#include "replica/entry_policy.h"
#include "root/service.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// Of each of the two verifications that must fail.
constexpr Duration kMaxReadErrorTime = 30s;
constexpr Duration kMaxLeaderWait = 1s;
// Two reports of damage within this time of serving confirm each other.
constexpr Duration kDamageConfirmationTime = 1h;

class MetaThread {
 public:
  MetaThread(const MetaNodeOptions& options, const MetaDirectory& directory, uint32_t thread_index,
             std::unique_ptr<Listener> listener, std::unique_ptr<KeyValueStore> store,
             const std::optional<MetaDiskMonitor>& disk_monitor)
      : options_(options),
        directory_(directory),
        disk_monitor_(disk_monitor),
        thread_index_(thread_index),
        address_(get_thread_address(options.node.address, thread_index)),
        store_(std::move(store)),
        server_(std::move(listener), options.node.cluster_secret, options.node.transport),
        replica_client_(derive_server_key(options.node), options.node.transport) {}

  Task<Status> run(bool is_store_replaced) {
    if (const Status status = co_await revocation_file_.load_keys(); !status)
      spdlog::warn("revoked keys are unknown until the root group answers: {}", status.error().message);
    server_.revoke_keys(revocation_file_.get_key_ids());
    ReplicaHostOptions replica_options = options_.replica;
    replica_options.log_directory = get_log_directory(options_, thread_index_);
    replica_options.self = {identity_.node_id, address_};
    replica_options.is_store_replaced = is_store_replaced;
    replica_options.authorize_export = std::bind_front(&MetaThread::confirm_key, this);
    replica_options.handle_leader_change = std::bind_front(&MetaThread::notify_leader_waiters, this);
    replica_options.get_round_interval = [this] {
      const auto& get_host_interval = options_.replica.get_round_interval;
      const Duration interval = get_host_interval ? get_host_interval() : Duration();
      return shard_host_ ? shard_host_->adjust_round_interval(interval) : interval;
    };
    replica_options.may_record_absences = std::bind_front(&MetaThread::has_format_version_6, this);
    // The log may need the space in order to open.
    TaskGroup reclaim_task;
    reclaim_task.spawn(reclaim_store_space(*store_, options_.data_directory, identity_.thread_count));
    RIDGE_CO_ASSIGN(replica_host_, co_await ReplicaHost::open(replica_options, server_, replica_client_,
                                                              *store_, [this](Leadership& leadership) {
                                                                return std::make_unique<GroupService>(
                                                                    *this, leadership);
                                                              }));
    std::optional<Status> status;
    std::optional<Error> disk_error;
    Event finished;
    DiskSequence disk_sequence(options_, identity_.node_id, thread_index_, *replica_host_, connection_);
    TaskGroup tasks;
    tasks.spawn(check_sole_voters(options_, identity_, thread_index_, *replica_host_));
    tasks.spawn(disk_sequence.maintain_sequence());
    tasks.spawn(track_moved_members(options_.node, thread_index_, *replica_host_));
    tasks.spawn(store_result(serve_requests(), status, &finished));
    tasks.spawn(store_result(watch_directory(options_, directory_, thread_index_), status, &finished));
    tasks.spawn(store_result(replica_host_->wait_for_failure(), disk_error, &finished));
    tasks.spawn(refill_start_reserve(get_thread_directory(options_, thread_index_), identity_.thread_count));
    tasks.spawn(update_trash_budget(options_.data_directory, identity_.thread_count, trash_budget_));
    if (is_store_replaced) tasks.spawn(remove_damaged_store(options_, thread_index_));
    co_await finished.wait();
    while (!get_runtime().get_blocked_domains().empty()) co_await sleep_for(10ms);
    co_return disk_error ? Status(*disk_error) : *status;
  }

  // False if a kCorrupt of run() came from a read of the local disk, and not from the other voters' digests.
  bool has_failed_digest() const { return replica_host_ && store_->get_background_status(); }

 private:
  bool has_format_version_6() const {
    return connection_ &&
           is_feature_enabled(Feature::kFormatVersion6, connection_->get_map()->format_version);
  }

  std::string get_node_name() const {
    return connection_ ? select_node_name(options_, *connection_->get_map(), identity_.node_id)
                       : options_.node.name;
  }

  // Until then, the map may be that of a restored cluster, which has given this node's id to another node.
  bool is_registered() const {
    const MetaNodeInfo* self = find_meta_node(*connection_->get_map(), identity_.node_id);
    return self != nullptr && self->address == options_.node.address;
  }

  Task<> wait_for_registration() {
    co_await connected_.wait();
    while (!is_registered()) co_await connection_->wait_for_map_change(connection_->get_map()->epoch);
  }

  Task<Status> serve_requests() {
    RpcService node_service(server_, kNodeRoute);
    node_service.add_handler<FindLeaderRequest>(this, &MetaThread::find_leader);
    node_service.add_handler<GetReplicaStatusRequest>(this, &MetaThread::get_replica_status);
    node_service.add_handler<ProbeMetaThreadRequest>(this, &MetaThread::answer_probe);
    node_service.add_handler<OverrideReplicaRequest>(this, &MetaThread::override_replica);
    add_relay_handlers(node_service, server_, connection_);

    RIDGE_CO_ASSIGN(connection_, co_await connect_as_server(get_connection_options()));
    connection_->get_rpc_client().set_local_server(address_, server_);
    revocations_.emplace(server_, *connection_, &revocation_file_);
    node_service.add_handler(&*revocations_, &RevocationFollower::apply_revocations);
    versions_.emplace(server_, *connection_, [this] {
      return thread_index_ == 0 ? std::vector{options_.data_directory} : std::vector<std::string>();
    });
    versions_->add_handlers(node_service);
    shard_host_.emplace(server_, *connection_, options_.shard, options_.files, trash_budget_);
    connected_.set();
    TaskGroup tasks;
    tasks.spawn(follow_replica_lists());
    if (thread_index_ == 0) {
      RIDGE_CO_TRY(co_await register_node());
      tasks.spawn(repeat_registration());
    }
    co_await tasks.join();
    co_return {};
  }

  // One term of one group. A shard needs the cluster map, so its service waits for the connection.
  class GroupService final : public LeaderService, public EntryPolicy {
   public:
    GroupService(MetaThread& thread, Leadership& leadership)
        : thread_(thread), shard_id_(leadership.get_shard_id()) {
      tasks_.spawn(create_service(leadership));
    }
    ~GroupService() override { thread_.served_shards_.erase(shard_id_); }

    void flush_deferred_writes(Transaction& transaction) override {
      if (service_) service_->flush_deferred_writes(transaction);
    }

    bool may_compress_entries() const override { return thread_.has_format_version_6(); }

   private:
    Task<> create_service(Leadership& leadership) {
      // Leaves the stack of the replica, so that Raft continues while the service loads its keys.
      co_await yield_now();
      const MetaNodeOptions& options = thread_.options_;
      progress_reporter_.emplace(leadership, *thread_.replica_host_, thread_.witness_client_,
                                 thread_.connection_);
      const bool starts_incarnation = complete_restore(leadership, thread_.identity_.format);
      if (shard_id_ != kRootShard) co_await thread_.wait_for_registration();
      co_await progress_reporter_->confirm_disk(starts_incarnation);
      if (shard_id_ == kRootShard) {
        probe_client_.emplace(derive_server_key(options.node), options.node.transport);
        RootOptions root_options = options.root;
        root_options.is_incarnation_pending = [this] { return progress_reporter_->is_disk_old(); };
        service_ = create_root_service(leadership, thread_.server_, *probe_client_, thread_.address_,
                                       thread_.identity_.format, thread_.identity_.cluster_id, root_options);
      } else {
        co_await thread_.shard_host_->finish_restore(leadership, service_);
        service_ = thread_.shard_host_->create_service(leadership);
      }
      thread_.served_shards_.insert(shard_id_);
      thread_.notify_leader_waiters(shard_id_);
    }

    MetaThread& thread_;
    ShardId shard_id_;
    std::optional<ProgressReporter> progress_reporter_;
    std::optional<RpcClient> probe_client_;
    std::unique_ptr<LeaderService> service_;
    TaskGroup tasks_;
  };

  // The configured nodes may be dead, so it adds this node, which the root group probes. No probe arrives
  // after a change of this node's address, so it also adds the voters of this thread's groups. Thread 0
  // registers the new address and may have no replica, so it asks the other threads.
  NodeOptions get_connection_options() const {
    NodeOptions options = options_.node;
    std::vector<Address>& addresses = options.meta_addresses;
    addresses.push_back(options.address);
    if (RIDGE_IS_BUG_PLANTED("restart-ignores-stored-voters")) return options;
    for (uint32_t index = 1; thread_index_ == 0 && index < identity_.thread_count; ++index)
      addresses.push_back(get_thread_address(options.address, index));
    for (const GroupStatus& group : replica_host_->get_status()) {
      for (const GroupMember& voter : group.voters) add_unique_address(addresses, voter.address);
    }
    return options;
  }

  Task<Status> register_node() {
    const RegisterMetaNodeRequest request{.name = get_node_name(),
                                          .address = address_,
                                          .id = identity_.node_id,
                                          .max_format_version = options_.node.transport.max_format_version,
                                          .data_directory = options_.data_directory,
                                          .mount_point = directory_.mount_point};
    RIDGE_CO_TRY(co_await register_with_root(*connection_, request));
    spdlog::info("metadata node {} (id {}) serves {} threads from {}", request.name, request.id,
                 identity_.thread_count, format_address(address_));
    co_return {};
  }

  // An override of the root group may discard the registration. It gives each shard's entry a new epoch,
  // which is above the incarnation's number.
  Task<> repeat_registration() {
    for (uint64_t registered_epoch = raft::kMinIncarnation;;) {
      const std::shared_ptr<const ClusterMap> map = connection_->get_map();
      const MetaNodeInfo* self = find_meta_node(*map, identity_.node_id);
      if (map->shards.front().epoch <= registered_epoch || (self != nullptr && self->is_removed)) {
        co_await connection_->wait_for_map_change(map->epoch);
      } else if (const Status status = co_await register_node()) {
        registered_epoch = map->shards.front().epoch;
      } else {
        spdlog::warn("cannot register again: {}", status.error().message);
        co_await sleep_for(10s);
      }
    }
  }

  Task<> follow_replica_lists() {
    co_await wait_for_registration();
    for (uint64_t known_epoch = 0;; co_await connection_->wait_for_map_change(known_epoch)) {
      if (!is_registered()) {
        for (const LogStatus& log : replica_host_->list_logs()) {
          if (log.shard_id != kRootShard)
            replica_host_->end_term(log.shard_id, /*should_start_incarnation=*/false);
        }
        co_await wait_for_registration();
      }
      const std::shared_ptr<const ClusterMap> map = connection_->get_map();
      for (uint32_t id = thread_index_; id < map->shards.size(); id += identity_.thread_count) {
        const ShardInfo& shard = map->shards[id];
        if (shard.epoch > known_epoch)
          replica_host_->set_desired_members(shard.id, shard.epoch, get_group_members(*map, shard.id));
      }
      const MetaNodeInfo* self = find_meta_node(*map, identity_.node_id);
      if (thread_index_ == 0 && self->is_removed && self->epoch > known_epoch)
        spdlog::warn("{} is removed from the cluster; stop it once its replicas have moved", self->name);
      known_epoch = map->epoch;
    }
  }

  FindLeaderReply describe_leader(ShardId shard_id) const {
    const std::optional<GroupMember> leader = replica_host_->find_leader(shard_id);
    FindLeaderReply reply{.is_leader = leader && served_shards_.contains(shard_id),
                          .is_log_stalled = replica_host_->is_log_stalled()};
    if (reply.is_leader) return reply;
    if (leader) {
      reply.candidates = {leader->address};
      return reply;
    }
    if (connection_ && to_integer(shard_id) < connection_->get_map()->shards.size())
      reply.candidates = get_replica_addresses(*connection_->get_map(), shard_id);
    if (shard_id == kRootShard && last_prober_address_)
      add_unique_address(reply.candidates, *last_prober_address_);
    return reply;
  }

  void notify_leader_waiters(ShardId shard_id) { leader_changes_[shard_id].notify_all(); }

  Task<Result<FindLeaderReply>> find_leader(const Identity& /*caller*/, FindLeaderRequest request) {
    for (const TimePoint deadline = get_time() + kMaxLeaderWait;;) {
      FindLeaderReply reply = describe_leader(request.shard_id);
      if (reply.candidates.empty() || reply.candidates != request.known_candidates || get_time() >= deadline)
        co_return reply;
      co_await leader_changes_[request.shard_id].wait_until(deadline);
    }
  }

  Task<Result<GetReplicaStatusReply>> get_replica_status(const Identity& /*caller*/,
                                                         GetReplicaStatusRequest request) {
    if (connection_ && connection_->get_map()->epoch < request.minimum_map_epoch)
      co_await with_timeout(1s, connection_->require_map_epoch(request.minimum_map_epoch));
    co_return GetReplicaStatusReply{
        .node_id = identity_.node_id,
        .groups = replica_host_->get_status(),
        .served_shards = {served_shards_.begin(), served_shards_.end()},
        .map_epoch = connection_ ? connection_->get_map()->epoch : 0,
        .name = get_node_name(),
        .thread_count = identity_.thread_count,
        .disk_state = disk_monitor_ ? disk_monitor_->get_state() : MetaDiskState::kNormal};
  }

  Task<Result<ProbeMetaThreadRequest::Reply>> answer_probe(const Identity& caller,
                                                           ProbeMetaThreadRequest request) {
    if (last_prober_address_ != request.root_leader_address &&
        !RIDGE_IS_BUG_PLANTED("probe-omits-root-leader")) {
      last_prober_address_ = std::move(request.root_leader_address);
      notify_leader_waiters(kRootShard);
    }
    RIDGE_CO_ASSIGN(GetReplicaStatusReply status, co_await get_replica_status(caller, {}));
    co_return ProbeMetaThreadRequest::Reply{std::move(status), address_};
  }

  // Succeeds once the root group has confirmed that the key of `caller` is not revoked.
  Task<Status> confirm_key(const Identity& caller) {
    if (!revocations_)
      co_return make_error(ErrorCode::kUnreachable, "the node has not reached the root group");
    RIDGE_CO_ASSIGN(const GetMapReply reply, co_await connection_->call_shard(
                                                 kRootShard, GetMapRequest{connection_->get_map()->epoch}));
    if (reply.may_lack_revocations)
      co_return make_error(ErrorCode::kBusy, "the root group has not finished its restore or override");
    RIDGE_CO_TRY(co_await connection_->refresh_map());
    revocations_->apply_known_revocations();
    co_return server_.check_key(caller);
  }

  Task<Result<EmptyReply>> override_replica(const Identity& caller, OverrideReplicaRequest request) {
    spdlog::warn("{:?} overrides the {} of shard {}", caller.name,
                 request.should_force_sole_voter ? "membership" : "recovery", request.shard_id);
    RIDGE_CO_TRY(request.should_force_sole_voter ? replica_host_->force_sole_voter(request.shard_id)
                                                 : replica_host_->override_recovery(request.shard_id));
    co_return EmptyReply{};
  }

  const MetaNodeOptions& options_;
  const MetaDirectory& directory_;
  const MetaIdentity& identity_ = directory_.identity;
  const std::optional<MetaDiskMonitor>& disk_monitor_;
  uint32_t thread_index_;
  Address address_;
  std::unique_ptr<KeyValueStore> store_;
  RpcServer server_;
  // Raft has connections of its own, so that other traffic never delays its heartbeats.
  RpcClient replica_client_;
  RpcClient witness_client_{derive_server_key(options_.node), options_.node.transport};
  std::unique_ptr<ClusterConnection> connection_;
  RevocationFile revocation_file_{get_thread_directory(options_, thread_index_) + "/revoked-keys"};
  std::optional<RevocationFollower> revocations_;
  std::optional<VersionFollower> versions_;
  TrashBudget trash_budget_;
  std::optional<ShardHost> shard_host_;
  Event connected_;
  std::set<ShardId> served_shards_;
  std::optional<Address> last_prober_address_;  // Only a candidate: it may no longer lead the root group.
  std::map<ShardId, Condition> leader_changes_;
  std::unique_ptr<ReplicaHost> replica_host_;
};

bool is_disk_error(ErrorCode code) {
  return code == ErrorCode::kIo || code == ErrorCode::kNoSpace || code == ErrorCode::kCorrupt ||
         code == ErrorCode::kBusy;
}

// A read error counts as damage only if it persists.
Task<Status> verify_store(KeyValueStore& store) {
  for (const TimePoint deadline = get_time() + kMaxReadErrorTime;; co_await sleep_for(1s)) {
    const Status status = co_await store.verify_files();
    if (!status.has_error_code(ErrorCode::kIo)) co_return status;
    if (get_time() >= deadline) co_return Error{ErrorCode::kCorrupt, status.error().message};
    spdlog::warn("cannot verify the store yet: {}", status.error().message);
  }
}

Task<Result<std::unique_ptr<KeyValueStore>>> open_verified_store(const MetaNodeOptions& options,
                                                                 uint32_t thread_index,
                                                                 const StoreOpener& open_store,
                                                                 bool should_verify) {
  RIDGE_CO_ASSIGN(auto store, co_await open_thread_store(options, thread_index, open_store));
  if (should_verify) RIDGE_CO_TRY(co_await verify_store(*store));
  co_return store;
}

}  // namespace

Task<Status> run_meta_thread(const MetaNodeOptions& options, const MetaDirectory& directory,
                             uint32_t thread_index, StoreOpener open_store, bool should_verify_store) {
  std::optional<MetaDiskMonitor> disk_monitor;
  if (thread_index == 0) disk_monitor.emplace(options.data_directory, directory.identity.thread_count);
  // The previous opening, or a recent run, has reported damage.
  bool has_damaged_opening = false;
  bool has_damaged_run = false;
  for (Backoff backoff(100ms, 2s);; co_await backoff.wait()) {
    RIDGE_CO_TRY(co_await check_directory_identity(options, directory));
    if (const Status status = co_await release_start_reserve(get_thread_directory(options, thread_index));
        !status)
      spdlog::debug("{}", status.error().message);
    RIDGE_CO_ASSIGN(const bool is_store_replaced, co_await replace_damaged_data(options, thread_index));
    auto store = co_await open_verified_store(options, thread_index, open_store, should_verify_store);
    Status status = store ? Status() : store.error();
    bool is_damage_proven = false;
    if (store) {
      should_verify_store = has_damaged_opening = false;
      const TimePoint start_time = get_time();
      RIDGE_CO_ASSIGN(auto listener, co_await listen_for_thread(options.node, thread_index));
      MetaThread thread(options, directory, thread_index, std::move(listener), std::move(*store),
                        disk_monitor);
      status = co_await thread.run(is_store_replaced);
      is_damage_proven = thread.has_failed_digest();
      if (get_time() - start_time > kDamageConfirmationTime) has_damaged_run = false;
    }
    if (status || !is_disk_error(status.error().code)) co_return status;
    spdlog::error("metadata thread {} stops and recovers: {}", thread_index, status.error().message);
    const bool is_corrupt = status.has_error_code(ErrorCode::kCorrupt);
    // One wrong read must not discard the data.
    if (is_corrupt &&
        (std::exchange(store ? has_damaged_run : has_damaged_opening, true) || is_damage_proven)) {
      co_await mark_thread_damaged(options, thread_index, status.error().message);
      has_damaged_opening = has_damaged_run = should_verify_store = false;
    } else {
      should_verify_store |= is_corrupt || status.has_error_code(ErrorCode::kIo);
    }
  }
}

}  // namespace ridge
