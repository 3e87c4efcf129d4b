#include "replica/host.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/simulation_hooks.h"
#include "replica/exporter.h"
#include "replica/log_file.h"
#include "replica/peer_sender.h"
#include "replica/replica.h"
#include "replica/round_pacer.h"

namespace ridge {
namespace {

// The position of a newly formatted group. It is not zero, so that a new member starts from a snapshot,
// which carries the configuration.
constexpr raft::Position kFormatPosition{1, 1};
constexpr uint64_t kWaitWarningTicks = 100;
constexpr Duration kStalledWriteAge = 10s;
// Entries that the receiver of a snapshot will need may raise the retained log to this multiple of its bound.
constexpr uint64_t kPinnedLogFactor = 8;
// The free space for each byte of the first checkpoint. All threads of the node write one, and then flush.
constexpr uint64_t kCheckpointSpaceFactor = 32;

void answer_without_log(const GroupMessage& request, RaftMessagesRequest::Reply& reply,
                        raft::Position position = {}) {
  if (request.message.type != raft::MessageType::kHandshake) return;
  reply.messages.push_back(
      {request.shard_id,
       {.type = raft::MessageType::kHandshakeReply, .position = position, .nonce = request.message.nonce}});
}

// `get_position` returns the end of the log that the node at the receiver's address has for a group.
Result<RaftMessagesRequest::Reply> answer_for_lost_node(
    const RaftMessagesRequest& request, absl::FunctionRef<raft::Position(ShardId)> get_position) {
  RaftMessagesRequest::Reply reply;
  for (const GroupMessage& message : request.messages)
    answer_without_log(message, reply, get_position(message.shard_id));
  if (!reply.messages.empty()) return reply;
  return make_error(ErrorCode::kUnreachable, "metadata node {} has lost its log", request.receiver_id);
}

Task<Result<RaftMessagesRequest::Reply>> report_lost_logs(const Identity& /*caller*/,
                                                          RaftMessagesRequest request) {
  co_return answer_for_lost_node(request, [](ShardId) { return raft::Position{}; });
}

}  // namespace

Task<> serve_without_log(RpcServer& server) {
  RpcService service(server, kReplicaRoute);
  service.add_handler<RaftMessagesRequest>(report_lost_logs);
  co_await sleep_until(TimePoint::max());
}

Task<Status> format_groups(KeyValueStore& store, std::vector<GroupDefinition> groups) {
  RIDGE_CO_ASSIGN(const auto records, GroupStore::load_records(store));
  for (const GroupDefinition& group : groups) {
    if (!records.contains(group.shard_id)) continue;
    co_return make_error(ErrorCode::kAlreadyExists, "group {} is already formatted", group.shard_id);
  }
  for (GroupDefinition& group : groups) {
    GroupStore group_store(store, group.shard_id, {});
    const raft::SnapshotMetadata snapshot{kFormatPosition, {.voters = std::move(group.members)}};
    while (!group_store.try_apply({}, snapshot)) co_await sleep_for(kStoreRetryInterval);
  }
  co_return co_await store.flush();
}

class ReplicaHost::Implementation {
 public:
  Implementation(ReplicaHostOptions options, RpcClient& client, KeyValueStore& store,
                 LeaderServiceFactory factory)
      : context_{std::move(options), client, store, std::move(factory),
                 [this](ShardId shard_id) { request_processing(shard_id); }},
        log_file_(context_.options.log_directory),
        sender_(context_.options.self, client,
                {std::bind_front(&Implementation::receive_messages, this),
                 std::bind_front(&Implementation::report_unreachable, this),
                 [this](const GroupMember& member) { return context_.resolve_address(member); }}) {}

  Task<Status> start(RpcServer& server) {
    RIDGE_CO_ASSIGN(auto records, GroupStore::load_records(context_.store));
    RIDGE_CO_ASSIGN(absence_epochs_, GroupStore::load_absence_epochs(context_.store));
    absl::btree_map<ShardId, raft::Position> applied;
    for (const auto& [shard_id, record] : records) applied[shard_id] = record.snapshot.position;
    RIDGE_CO_ASSIGN(auto logs, co_await log_file_.replay(std::move(applied)));
    for (auto& [shard_id, record] : records)
      add_replica(shard_id, std::move(record), std::move(logs[shard_id]));
    if (context_.options.is_store_replaced) RIDGE_CO_TRY(co_await add_replicas_without_data(std::move(logs)));
    RIDGE_CO_TRY(co_await start_first_segment());

    service_.emplace(server, kReplicaRoute);
    service_->add_handler(this, &Implementation::handle_raft_messages);
    service_->add_handler(this, &Implementation::handle_snapshot_part);
    service_->add_handler(this, &Implementation::handle_get_digest);
    exporter_.add_handlers(*service_);
    tasks_.spawn(run_processing());
    tasks_.spawn(run_log_writer());
    tasks_.spawn(run_ticks());
    co_return {};
  }

  Task<Error> wait_for_failure() {
    co_await context_.has_failed.wait();
    // A cancelled write could take effect after the next host has replayed the log.
    final_log_permit_ = co_await log_mutex_.acquire();
    co_return context_.failure;
  }

  void set_desired_members(ShardId shard_id, raft::Configuration configuration) {
    raft::Configuration& desired = desired_configurations_[shard_id];
    if (configuration.epoch >= desired.epoch) desired = std::move(configuration);
  }

  void set_moved_members(std::vector<MovedMember> members) { context_.moved_members = std::move(members); }

  std::vector<GroupStatus> get_status() const {
    std::vector<GroupStatus> statuses;
    statuses.reserve(replicas_.size());
    const Duration write_age = log_write_start_time_ ? get_time() - *log_write_start_time_ : Duration{};
    for (const auto& [shard_id, replica] : replicas_) {
      GroupStatus& status = statuses.emplace_back(replica->get_status());
      status.log_write_age = write_age;
      if (is_log_stalled() && status.role != ReplicaRole::kLeader) status.role = ReplicaRole::kStalled;
    }
    return statuses;
  }

  std::vector<LogStatus> list_logs() const {
    std::vector<LogStatus> logs;
    for (const auto& [shard_id, replica] : replicas_) {
      const raft::Node& node = replica->get_node();
      if (!node.has_state()) continue;
      const raft::Configuration& configuration = node.get_log().get_configuration_at(node.get_commit_index());
      logs.push_back({shard_id, node.is_log_current(),
                      std::min(node.get_commit_index(), node.get_durable_index()),
                      raft::get_incarnation(node.get_log().get_position(node.get_commit_index()).term),
                      configuration.epoch,
                      configuration.voters.size() == 1 ? configuration.voters.front().id : MetaNodeId{}});
    }
    return logs;
  }

  bool is_log_stalled() const {
    return log_write_start_time_ && get_time() - *log_write_start_time_ > kStalledWriteAge;
  }

  Replica* find_replica(ShardId shard_id) const {
    const auto iterator = replicas_.find(shard_id);
    return iterator == replicas_.end() ? nullptr : iterator->second.get();
  }

  void end_term(ShardId shard_id, bool should_start_incarnation) {
    raft::Node& node = replicas_.at(shard_id)->get_node();
    if (should_start_incarnation && node.is_leader()) node.start_incarnation();
    node.step_down();
    request_processing(shard_id);
  }

  Status apply_override(ShardId shard_id, void (raft::Node::*override_function)()) {
    Replica* replica = find_replica(shard_id);
    if (replica == nullptr || !replica->get_node().has_state() || replica->get_node().is_state_machine_lost())
      return make_missing_replica_error(shard_id);
    spdlog::warn("group {}: an operator overrides the safety rules", shard_id);
    (replica->get_node().*override_function)();
    request_processing(shard_id);
    return {};
  }

 private:
  Error make_missing_replica_error(ShardId shard_id) const {
    return make_error(ErrorCode::kNotFound, "metadata node {} has no replica of group {}",
                      context_.options.self.id, shard_id);
  }

  Status check_receiver(MetaNodeId receiver_id) const {
    if (receiver_id == context_.options.self.id) return {};
    return make_error(ErrorCode::kUnreachable, "the address of metadata node {} now belongs to node {}",
                      receiver_id, context_.options.self.id);
  }

  // True if this disk has moved to the address of another voter, whose disk may have moved too.
  bool has_moved_to_address_of(MetaNodeId voter_id) const {
    const GroupMember& self = context_.options.self;
    return std::ranges::any_of(replicas_ | std::views::values, [&](const auto& replica) {
      const std::vector<GroupMember>& voters =
          replica->get_node().get_log().get_latest_configuration().voters;
      const GroupMember* stored_self = raft::find_member(voters, self.id);
      return stored_self != nullptr && stored_self->address != self.address &&
             std::ranges::count(voters, GroupMember{voter_id, self.address}) > 0;
    });
  }

  // False for a replica that has moved, because its successor may hold the log.
  bool is_replica_missing(const GroupMessage& request) const {
    Replica* replica = find_replica(request.shard_id);
    if (replica != nullptr && replica->get_node().has_state()) return false;
    // The root group has no desired members before it has a leader.
    const auto absence = absence_epochs_.find(request.shard_id);
    const std::vector<raft::Configuration>& configurations = request.message.configurations;
    if (absence != absence_epochs_.end() && !configurations.empty() &&
        (configurations.front().epoch > absence->second || RIDGE_IS_BUG_PLANTED("absence-ignores-epoch")))
      return true;
    const auto desired = desired_configurations_.find(request.shard_id);
    return desired != desired_configurations_.end() &&
           raft::find_member(desired->second.voters, context_.options.self.id) != nullptr;
  }

  void record_absences() {
    if (!context_.options.may_record_absences || !context_.options.may_record_absences()) return;
    bool needs_flush = false;
    for (const auto& [shard_id, desired] : desired_configurations_) {
      if (replicas_.contains(shard_id) || absence_epochs_.contains(shard_id) ||
          raft::find_member(desired.voters, context_.options.self.id) != nullptr)
        continue;
      // The map may be older than the replica that was deleted.
      const uint64_t epoch = std::max(desired.epoch, deleted_replica_epochs_[shard_id]);
      if (!GroupStore(context_.store, shard_id, {}).try_record_absence(epoch)) break;
      absence_epochs_[shard_id] = epoch;
      needs_flush = true;
    }
    if (needs_flush) tasks_.spawn(flush_store());
  }

  Task<> flush_store() { context_.report_status(co_await context_.store.flush()); }

  Replica* add_replica(ShardId shard_id, GroupStore::Record record, raft::LogRecord saved) {
    request_processing(shard_id);
    replicas_[shard_id] = std::make_unique<Replica>(context_, shard_id, std::move(record), std::move(saved));
    return find_replica(shard_id);
  }

  Task<Status> add_replicas_without_data(absl::btree_map<ShardId, raft::LogRecord> logs) {
    for (auto& [shard_id, log] : logs) {
      if (replicas_.contains(shard_id) || !log.previous_configuration) continue;
      const raft::SnapshotMetadata log_base{log.previous, *log.previous_configuration};
      while (!GroupStore(context_.store, shard_id, {}).try_record_data_loss(log_base))
        co_await sleep_for(kStoreRetryInterval);
      add_replica(shard_id, {.snapshot = log_base, .is_data_lost = true}, std::move(log));
    }
    co_return co_await context_.store.flush();
  }

  void request_processing(ShardId shard_id) {
    changed_shards_.insert(shard_id);
    has_changes_.notify_all();
  }

  void receive_messages(const GroupMember& sender, std::vector<GroupMessage> messages) {
    for (auto& [shard_id, message] : messages) {
      Replica* replica = find_replica(shard_id);
      if (replica == nullptr) {
        if (message.type != raft::MessageType::kAppend || to_integer(shard_id) > kMaxShardCount) continue;
        replica = add_replica(shard_id, {}, {});
      }
      // A slice would keep the transport's whole receive buffer alive.
      for (raft::Entry& entry : message.entries) entry.data = Bytes::copy_from(entry.data.flatten().view());
      replica->get_node().receive_message(sender, std::move(message));
      request_processing(shard_id);
    }
  }

  void report_unreachable(MetaNodeId peer_id) {
    for (const auto& [shard_id, replica] : replicas_) replica->get_node().report_unreachable(peer_id);
  }

  Task<Result<RaftMessagesRequest::Reply>> handle_raft_messages(const Identity& /*caller*/,
                                                                RaftMessagesRequest request) {
    if (const Status status = check_receiver(request.receiver_id); !status) {
      if (has_moved_to_address_of(request.receiver_id)) co_return status.error();
      co_return answer_for_lost_node(request, [this](ShardId shard_id) {
        Replica* replica = find_replica(shard_id);
        return replica == nullptr ? raft::Position{} : replica->get_node().get_log().get_last_position();
      });
    }
    RaftMessagesRequest::Reply reply;
    for (const GroupMessage& message : request.messages) {
      if (is_replica_missing(message)) answer_without_log(message, reply);
    }
    std::vector<ShardId> heartbeat_shards;
    bool has_entries = false;
    for (const auto& [shard_id, message] : request.messages) {
      has_entries |= !message.entries.empty();
      if (message.type == raft::MessageType::kAppend && message.entries.empty()) {
        heartbeat_shards.push_back(shard_id);
      }
    }
    receive_messages(request.sender, std::move(request.messages));
    for (const ShardId shard_id : heartbeat_shards) {
      Replica* replica = find_replica(shard_id);
      if (replica == nullptr) continue;
      replica->get_node().take_messages(outbox_);
      for (auto& [receiver, message] : outbox_) {
        if (receiver.id == request.sender.id && message.type == raft::MessageType::kAppendReply)
          reply.messages.push_back({shard_id, std::move(message)});
        else
          sender_.add_message(receiver, {shard_id, std::move(message)});
      }
      outbox_.clear();
    }
    if (has_entries && reply.messages.empty())
      reply.messages = co_await sender_.take_acknowledgements(request.sender.id);
    co_return reply;
  }

  Task<Result<EmptyReply>> handle_snapshot_part(const Identity& /*caller*/, SnapshotPartRequest request) {
    RIDGE_CO_TRY(check_receiver(request.receiver_id));
    // Shortens the flush after the installation, which delays the log of every group.
    if (request.is_last && request.part_index > 0) RIDGE_CO_TRY(co_await context_.store.flush());
    while (Replica* replica = find_replica(request.shard_id)) {
      const Status status = replica->receive_snapshot_part(request);
      if (status) co_return EmptyReply{};
      if (!status.has_error_code(ErrorCode::kBusy)) co_return status.error();
      co_await sleep_for(kStoreRetryInterval);
    }
    co_return make_missing_replica_error(request.shard_id);
  }

  Task<Result<GetDigestRequest::Reply>> handle_get_digest(const Identity& /*caller*/,
                                                          GetDigestRequest request) {
    Replica* replica = check_receiver(request.receiver_id) ? find_replica(request.shard_id) : nullptr;
    if (replica == nullptr) co_return make_missing_replica_error(request.shard_id);
    co_return replica->get_digest_checker().get_digest(request.position);
  }

  Task<> run_processing() {
    while (true) {
      // The suspension lets the transactions of one loop iteration share an entry.
      if (changed_shards_.empty())
        co_await has_changes_.wait_until(pacer_.get_wake_time());
      else
        co_await yield_now();
      pacer_.begin_pass(changed_shards_);
      for (const ShardId shard_id : std::exchange(changed_shards_, {})) process_replica(shard_id);
      pacer_.end_pass([this] { return count_waiting_transactions(); });
      sender_.flush();
    }
  }

  int count_waiting_transactions() const {
    int transaction_count = 0;
    for (const auto& [shard_id, replica] : replicas_)
      transaction_count += replica->count_waiting_transactions();
    return transaction_count;
  }

  void process_replica(ShardId shard_id) {
    Replica* replica = find_replica(shard_id);
    if (replica == nullptr) return;
    if (replica->get_node().is_removed()) {
      if (is_group_blocked(shard_id) || !replica->get_store().try_erase_group()) return;
      spdlog::info("group {}: this node was removed, and has deleted its replica", shard_id);
      uint64_t& epoch = deleted_replica_epochs_[shard_id];
      epoch = std::max(epoch, replica->get_node().get_log().get_latest_configuration().epoch);
      absence_epochs_.erase(shard_id);
      replicas_.erase(shard_id);
      saving_shards_.erase(shard_id);
      return;
    }
    replica->process(outbox_, pacer_.may_start_round());
    if (replica->update_known_leader() && context_.options.handle_leader_change)
      context_.options.handle_leader_change(shard_id);
    if (replica->get_node().is_leader()) pacer_.record_leader(shard_id, !outbox_.empty());
    for (auto& [receiver, message] : outbox_) sender_.add_message(receiver, {shard_id, std::move(message)});
    outbox_.clear();
    if (replica->get_node().has_unsaved_state()) {
      unsaved_shards_.insert(shard_id);
      has_unsaved_state_.notify_all();
    }
  }

  Task<> run_log_writer() { context_.report_status(co_await write_log_until_failure()); }

  Task<Status> write_log_until_failure() {
    while (true) {
      log_write_start_time_.reset();
      while (unsaved_shards_.empty()) co_await has_unsaved_state_.wait();
      log_write_start_time_ = get_time();
      while (std::exchange(context_.needs_store_flush, false)) RIDGE_CO_TRY(co_await context_.store.flush());
      const Semaphore::Permit permit = co_await log_mutex_.acquire();
      const bool is_segment_full = log_file_.is_segment_full(context_.options.segment_bytes);
      RIDGE_CO_TRY(co_await save_log(is_segment_full && truncation_tasks_.size() == 0));
    }
  }

  // A checkpoint copies every replayed entry. If space is short, they stay in the old segments instead, until
  // the next checkpoint.
  Task<Status> start_first_segment() {
    uint64_t checkpoint_bytes = 0;
    for (const auto& [shard_id, replica] : replicas_) {
      const raft::Log& log = replica->get_node().get_log();
      checkpoint_bytes += log.count_bytes(0, log.get_last_index());
    }
    RIDGE_CO_ASSIGN(const DiskSpace space,
                    co_await get_runtime().get_file_system().query_space(context_.options.log_directory));
    if (checkpoint_bytes <= space.available_bytes / kCheckpointSpaceFactor) co_return co_await save_log(true);
    RIDGE_RECORD_BRANCH("log opened without a checkpoint");
    std::vector<GroupLogRecord> records;
    for (const auto& [shard_id, replica] : replicas_) {
      raft::Node& node = replica->get_node();
      // The old segments may lack the last position of a group without entries.
      const bool is_checkpoint = node.get_applied_index() == node.get_log().get_last_index();
      if (node.has_state()) records.push_back({shard_id, node.take_log_record(is_checkpoint)});
    }
    RIDGE_CO_TRY(co_await log_file_.start_segment(records));
    for (const GroupLogRecord& record : records) find_replica(record.shard_id)->get_node().confirm_saved();
    co_return {};
  }

  Task<Status> save_log(bool is_checkpoint) {
    std::vector<GroupLogRecord> records;
    if (is_checkpoint) {
      for (const auto& [shard_id, replica] : replicas_) unsaved_shards_.insert(shard_id);
    }
    for (const ShardId shard_id : std::exchange(unsaved_shards_, {})) {
      Replica* replica = find_replica(shard_id);
      if (replica == nullptr || !replica->get_node().has_state()) continue;
      records.push_back({shard_id, replica->get_node().take_log_record(is_checkpoint)});
      saving_shards_.insert(shard_id);
    }
    const Status status = co_await (is_checkpoint ? log_file_.start_segment(std::move(records))
                                                  : log_file_.append(std::move(records)));
    if (!status && (is_checkpoint || !RIDGE_IS_BUG_PLANTED("ignore-log-write-error")))
      co_return add_context(status.error(), "cannot write the metadata log");
    if (is_checkpoint) truncation_tasks_.spawn(truncate_log());
    for (const ShardId shard_id : std::exchange(saving_shards_, {})) {
      find_replica(shard_id)->get_node().confirm_saved();
      request_processing(shard_id);
    }
    co_return {};
  }

  Task<> truncate_log() {
    const Status status = co_await context_.store.flush();
    context_.report_status(status ? co_await log_file_.remove_old_segments() : status);
  }

  // A pause of this process counts as one tick, so it is not mistaken for the silence of others.
  Task<> run_ticks() {
    for (uint64_t tick_count = 1;; ++tick_count) {
      // The jitter keeps nodes that started together from timing out together.
      const Duration interval = context_.options.tick_interval;
      co_await sleep_for(get_random_duration(interval * 3 / 4, interval * 5 / 4));
      for (const auto& [shard_id, replica] : replicas_) {
        replica->tick();
        if (const auto desired = desired_configurations_.find(shard_id);
            desired != desired_configurations_.end()) {
          replica->get_node().change_members(desired->second);
        }
        if (tick_count % kWaitWarningTicks == 0) warn_if_waiting(shard_id, replica->get_node());
        request_processing(shard_id);
      }
      record_absences();
      limit_retained_log(context_.options.retained_log_bytes, true);
      limit_retained_log(kPinnedLogFactor * context_.options.retained_log_bytes, false);
      context_.report_status(context_.store.get_background_status());
      exporter_.expire_exports();
    }
  }

  static void warn_if_waiting(ShardId shard_id, const raft::Node& node) {
    if (const std::optional<raft::HistoryConflict> conflict = node.find_history_conflict()) {
      spdlog::warn(
          "group {} waits, because metadata nodes {} and metadata nodes {} have disks of different restores "
          "or overrides; empty the data directories of those that have the earlier one",
          shard_id, conflict->member_ids, conflict->other_member_ids);
    }
    for (const GroupMember& member : node.list_awaited_members()) {
      spdlog::warn("group {} waits for metadata node {} at {}, to prove that this node's disk is not old",
                   shard_id, member.id, format_address(member.address));
    }
  }

  void limit_retained_log(uint64_t max_bytes, bool should_keep_pinned) {
    std::vector<std::tuple<uint64_t, ShardId, uint64_t>> candidates;
    uint64_t total_bytes = 0;
    for (const auto& [shard_id, replica] : replicas_) {
      const raft::Node& node = replica->get_node();
      const uint64_t last_index =
          std::min(node.get_applied_index(), should_keep_pinned ? replica->get_pinned_index() : UINT64_MAX);
      const uint64_t size_bytes = node.get_log().count_bytes(0, last_index);
      candidates.emplace_back(size_bytes, shard_id, last_index);
      total_bytes += size_bytes;
    }
    std::ranges::sort(candidates);
    for (; total_bytes > max_bytes; candidates.pop_back()) {
      const auto [size_bytes, shard_id, last_index] = candidates.back();
      find_replica(shard_id)->get_node().compact_log(false, last_index);
      total_bytes -= size_bytes;
    }
  }

  ReplicaContext context_;
  LogFile log_file_;
  Semaphore log_mutex_{1};
  std::optional<TimePoint> log_write_start_time_;
  Semaphore::Permit final_log_permit_;
  absl::btree_map<ShardId, raft::Configuration> desired_configurations_;
  absl::btree_map<ShardId, uint64_t> absence_epochs_;          // See GroupStore::try_record_absence().
  absl::btree_map<ShardId, uint64_t> deleted_replica_epochs_;  // Of their latest configurations.
  absl::btree_set<ShardId> changed_shards_;
  Condition has_changes_;
  RoundPacer pacer_{context_.options.get_round_interval};
  absl::btree_set<ShardId> unsaved_shards_;
  absl::btree_set<ShardId> saving_shards_;
  Condition has_unsaved_state_;
  std::vector<raft::OutgoingMessage> outbox_;
  absl::btree_map<ShardId, std::unique_ptr<Replica>> replicas_;
  PeerSender sender_;
  Exporter exporter_{context_, std::bind_front(&Implementation::find_replica, this)};
  TaskGroup truncation_tasks_;
  TaskGroup tasks_;
  std::optional<RpcService> service_;
};

ReplicaHost::ReplicaHost(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

ReplicaHost::~ReplicaHost() = default;

Task<Result<std::unique_ptr<ReplicaHost>>> ReplicaHost::open(ReplicaHostOptions options, RpcServer& server,
                                                             RpcClient& client, KeyValueStore& store,
                                                             LeaderServiceFactory factory) {
  auto implementation =
      std::make_unique<Implementation>(std::move(options), client, store, std::move(factory));
  RIDGE_CO_TRY(co_await implementation->start(server));
  co_return std::unique_ptr<ReplicaHost>(new ReplicaHost(std::move(implementation)));
}

Task<Error> ReplicaHost::wait_for_failure() { return implementation_->wait_for_failure(); }

void ReplicaHost::set_desired_members(ShardId shard_id, uint64_t epoch, std::vector<GroupMember> members) {
  implementation_->set_desired_members(shard_id, {.voters = std::move(members), .epoch = epoch});
}

void ReplicaHost::set_moved_members(std::vector<MovedMember> members) {
  implementation_->set_moved_members(std::move(members));
}

std::vector<GroupStatus> ReplicaHost::get_status() const { return implementation_->get_status(); }

bool ReplicaHost::is_log_stalled() const { return implementation_->is_log_stalled(); }

std::optional<GroupMember> ReplicaHost::find_leader(ShardId shard_id) const {
  Replica* replica = implementation_->find_replica(shard_id);
  const GroupMember* leader = replica == nullptr ? nullptr : replica->find_leader();
  return leader == nullptr ? std::nullopt : std::optional(*leader);
}

std::vector<LogStatus> ReplicaHost::list_logs() const { return implementation_->list_logs(); }

void ReplicaHost::confirm_log(ShardId shard_id, uint64_t minimum_index, uint64_t minimum_incarnation) {
  Replica* replica = implementation_->find_replica(shard_id);
  if (replica == nullptr) return;
  const raft::Position position = replica->get_node().get_log().get_last_position();
  if (position.index >= minimum_index && raft::get_incarnation(position.term) >= minimum_incarnation) {
    replica->get_node().confirm_log();
  } else if (minimum_index == UINT64_MAX) {
    replica->get_node().suspend_sole_voter();
  } else {
    spdlog::warn(
        "group {}: the log is old: it ends at index {} of incarnation {}, but the witnesses confirm "
        "index {} and incarnation {}",
        shard_id, position.index, raft::get_incarnation(position.term), minimum_index, minimum_incarnation);
  }
}

void ReplicaHost::end_term(ShardId shard_id, bool should_start_incarnation) {
  implementation_->end_term(shard_id, should_start_incarnation);
}

Status ReplicaHost::override_recovery(ShardId shard_id) {
  return implementation_->apply_override(shard_id, &raft::Node::override_recovery);
}

Status ReplicaHost::force_sole_voter(ShardId shard_id) {
  return implementation_->apply_override(shard_id, &raft::Node::force_sole_voter);
}

}  // namespace ridge
