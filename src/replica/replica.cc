#include "replica/replica.h"

#include <spdlog/spdlog.h>

#include "base/assertion.h"
#include "base/checksum.h"
#include "base/simulation_hooks.h"
#include "replica/write_list.h"

namespace ridge {
namespace {

// The staged part of a snapshot is erased after this time without a message.
constexpr uint64_t kSnapshotTimeoutTicks = 600;
// A replica is slow once its store has stalled for this long, and then stays slow for a while.
constexpr uint64_t kMaxStallTicks = 12;
constexpr uint64_t kSlowTicks = 100;

raft::NodeOptions make_node_options(const ReplicaHostOptions& options) {
  uint64_t nonce = 0;
  get_runtime().fill_secure_random({reinterpret_cast<char*>(&nonce), sizeof(nonce)});
  return {.self = options.self,
          .nonce = nonce | 1,
          .max_message_bytes = options.fragment_bytes,
          .max_in_flight_bytes = options.max_uncommitted_bytes,
          .max_unapplied_bytes = 4 * options.max_uncommitted_bytes,
          .get_wall_time_s =
              [] {
                return static_cast<uint64_t>(
                    std::max(Duration{}, get_runtime().get_wall_time().time_since_epoch()) / 1s);
              },
          .get_time = [] { return get_time(); }};
}

}  // namespace

Replica::Replica(ReplicaContext& context, ShardId shard_id, GroupStore::Record record, raft::LogRecord saved)
    : context_(context),
      shard_id_(shard_id),
      store_(context.store, shard_id, std::move(record)),
      node_(make_node_options(context.options), store_.get_applied(), std::move(saved)) {
  if (store_.is_data_lost() && !RIDGE_IS_BUG_PLANTED("lost-store-counts-as-complete"))
    node_.mark_state_machine_lost();
  tasks_.spawn(run_applier());
}

GroupStatus Replica::get_status() const {
  const raft::Configuration& configuration = node_.get_log().get_latest_configuration();
  const bool is_voter = raft::find_member(configuration.voters, context_.options.self.id) != nullptr;
  const bool is_recovering = node_.is_recovering() || node_.is_state_machine_lost();
  const GroupMember* leader = node_.find_active_leader();
  return {.shard_id = shard_id_,
          .role = is_recovering       ? ReplicaRole::kRecovering
                  : node_.is_leader() ? ReplicaRole::kLeader
                  : is_voter          ? ReplicaRole::kFollower
                                      : ReplicaRole::kLearner,
          .term = node_.get_term(),
          .leader_id = leader == nullptr ? MetaNodeId{} : leader->id,
          .last_index = node_.get_log().get_last_index(),
          .commit_index = node_.get_commit_index(),
          .applied_index = node_.get_applied_index(),
          .voters = configuration.voters,
          .learners = configuration.learners,
          .is_changing_members = node_.is_changing_members(),
          .awaited_members = node_.list_awaited_members(),
          .lagging_members = node_.list_lagging_members()};
}

bool Replica::update_known_leader() {
  const GroupMember* leader = find_leader();
  const MetaNodeId leader_id = leader == nullptr ? MetaNodeId{} : leader->id;
  return std::exchange(known_leader_id_, leader_id) != leader_id;
}

void Replica::track_stalls() {
  // The first slow read of a series counts once, and each later one for its whole duration.
  const bool is_blocked = is_group_blocked(shard_id_);
  const bool is_series_start = is_blocked && stall_tick_count_ == 0;
  if (is_series_start) slow_read_number_ = store_.get_read_count();
  // The pause after a slow scan step is as long as the step, so counting it would cancel that stall.
  const bool is_paused = leader_term_ && leader_term_->is_background_paused();
  if (is_apply_stalled_ || is_series_start || (is_blocked && slow_read_number_ != store_.get_read_count()))
    stall_tick_count_ = std::min(stall_tick_count_ + 1, kMaxStallTicks);
  else if (stall_tick_count_ > 0 && !is_blocked && !is_paused)
    --stall_tick_count_;
  if (stall_tick_count_ == kMaxStallTicks && std::exchange(remaining_slow_ticks_, kSlowTicks) == 0)
    spdlog::warn("group {}: the store is slow, so this node avoids the leadership", shard_id_);
  // A follower reports at once, so that a leader does not hand over to one that has the same problem.
  node_.set_slow(remaining_slow_ticks_ > 0 || (!node_.is_leader() && stall_tick_count_ > 0));
  if (remaining_slow_ticks_ > 0) --remaining_slow_ticks_;
}

void Replica::tick() {
  track_stalls();
  node_.tick();
  if (node_.get_applied_index() < node_.get_commit_index()) has_committed_entries_.notify_all();
  if (!node_.is_state_machine_lost()) {
    digest_checker_.tick();
    snapshot_sender_.tick();
  }
  if (incoming_snapshot_ && ++incoming_snapshot_->idle_tick_count > kSnapshotTimeoutTicks) {
    incoming_snapshot_.reset();
    has_stale_staging_ = true;
  }
  if (has_stale_staging_ && !incoming_snapshot_) has_stale_staging_ = !store_.try_clear_staging();
}

void Replica::process(std::vector<raft::OutgoingMessage>& output, bool may_start_round) {
  if (is_group_blocked(shard_id_)) return node_.take_messages(output);
  update_leader_term();
  if (leader_term_) {
    leader_term_->report_progress();
    if (may_start_round && get_time() >= pause_end_time_) leader_term_->seal_batch();
  }
  node_.take_messages(output, may_start_round);
  // A sole voter confirms a read without a message.
  if (leader_term_) leader_term_->report_progress();
  node_.compact_log(true);
  // Nobody reads a follower's store, so a follower applies the entries of a tick together.
  const uint64_t unapplied_bytes =
      node_.get_log().count_bytes(node_.get_applied_index(), node_.get_commit_index());
  if (unapplied_bytes > (node_.is_leader() ? 0 : context_.options.fragment_bytes))
    has_committed_entries_.notify_all();
}

void Replica::update_leader_term() {
  if (leader_term_ && leader_term_->is_abandoned() && leader_term_->get_term() == node_.get_term())
    node_.step_down();
  if (leader_term_ && (!node_.is_leader() || leader_term_->get_term() != node_.get_term())) {
    spdlog::info("group {}: term {} of this leader has ended", shard_id_, leader_term_->get_term());
    leader_term_.reset();
  }
  if (leader_term_ || !node_.is_leader() || store_.get_applied().position.term != node_.get_term()) return;
  spdlog::info("group {}: leading in term {}", shard_id_, node_.get_term());
  const ReplicaHostOptions& options = context_.options;
  leader_term_ = std::make_unique<LeaderTerm>(
      LeaderTerm::Options{shard_id_, options.max_uncommitted_bytes, options.fragment_bytes}, node_, store_,
      [this] { context_.request_processing(shard_id_); });
  const DomainScope scope(get_task_domain(shard_id_));
  leader_term_->start_service(context_.factory);
}

uint64_t Replica::find_batch_end(uint64_t index) const {
  const raft::Log& log = node_.get_log();
  for (; index <= node_.get_commit_index(); ++index) {
    const raft::Entry& entry = log.get_entry(index);
    if (!entry.is_continued) return index;
    if (index < node_.get_commit_index() && log.get_entry(index + 1).term != entry.term) return index;
  }
  return 0;
}

Task<bool> Replica::apply_entries() {
  if (is_group_blocked(shard_id_) || node_.is_state_machine_lost()) co_return false;
  // The service must be gone before entries of a later term change the store below it.
  update_leader_term();
  const raft::Log& log = node_.get_log();
  const uint64_t applied_index = node_.get_applied_index();
  uint64_t index = applied_index;
  uint64_t batch_end_index = batch_end_index_;
  std::vector<Bytes> write_lists;
  uint64_t expansion_bytes = 0;
  while (log.count_bytes(applied_index, index) + expansion_bytes < context_.options.fragment_bytes) {
    if (batch_end_index <= index) batch_end_index = find_batch_end(index + 1);
    if (batch_end_index <= index) break;
    const raft::Entry& entry = log.get_entry(++index);
    // A batch whose last entry is continued was cut off by a change of leader.
    if (!log.get_entry(batch_end_index).is_continued) {
      Result<Bytes> list = decompress_write_list(entry.data.flatten());
      RIDGE_ASSERT(list.has_value(), "group {}, entry {}: {}", shard_id_, index, list.error().message);
      expansion_bytes += list->size() - entry.data.size();
      write_lists.push_back(std::move(*list));
    }
    if (entry.is_digest_point) break;
  }
  if (index == applied_index) co_return false;
  is_apply_stalled_ =
      !store_.try_apply(write_lists, {log.get_position(index), log.get_configuration_at(index)});
  if (is_apply_stalled_) {
    co_await sleep_for(kStoreRetryInterval);
    co_return true;
  }
  node_.set_applied_index(index);
  if (log.get_entry(index).is_digest_point) digest_checker_.handle_digest_point();
  batch_end_index_ = batch_end_index;
  context_.request_processing(shard_id_);
  co_return index < node_.get_commit_index();
}

Task<> Replica::run_applier() {
  while (true) {
    co_await has_committed_entries_.wait();
    // Replies, messages and the log write leave first, and the loop serves the network between the steps.
    do {
      co_await yield_now();
    } while (co_await apply_entries());
  }
}

Status Replica::receive_snapshot_part(const SnapshotPartRequest& request) {
  Error stall_error{ErrorCode::kBusy, "the store is stalled"};
  if (!node_.can_install_snapshot(request.term, request.snapshot.position)) {
    return make_error(ErrorCode::kConflict, "the snapshot at index {} of term {} is not needed",
                      request.snapshot.position.index, request.term);
  }
  if (incoming_snapshot_ && incoming_snapshot_->transfer_id == request.transfer_id &&
      incoming_snapshot_->next_part_index < request.part_index) {
    return stall_error;
  }
  if (is_group_blocked(shard_id_)) return stall_error;
  const Bytes write_list = request.write_list.flatten();
  if (compute_checksum(write_list.view()) != request.checksum) {
    return make_error(ErrorCode::kCorrupt, "snapshot part {} has a wrong checksum", request.part_index);
  }
  RIDGE_TRY(visit_writes(write_list.view(), [](auto /*key*/, auto /*value*/) {}));
  if (request.part_index == 0) {
    if (!store_.try_clear_staging()) return stall_error;
    incoming_snapshot_ = {.transfer_id = request.transfer_id};
  }
  if (!incoming_snapshot_ || incoming_snapshot_->transfer_id != request.transfer_id ||
      incoming_snapshot_->next_part_index != request.part_index) {
    return make_error(ErrorCode::kConflict, "snapshot part {} is out of order", request.part_index);
  }
  if (!store_.try_stage(write_list)) return stall_error;
  if (!request.is_last) {
    incoming_snapshot_ = {request.transfer_id, request.part_index + 1};
    return {};
  }
  leader_term_.reset();
  if (!store_.try_activate_staging(request.snapshot)) return stall_error;
  incoming_snapshot_.reset();
  node_.install_snapshot(request.snapshot);
  batch_end_index_ = 0;
  is_apply_stalled_ = false;
  context_.needs_store_flush = true;
  context_.request_processing(shard_id_);
  spdlog::info("group {}: installed a snapshot at index {}", shard_id_, request.snapshot.position.index);
  return {};
}

}  // namespace ridge
