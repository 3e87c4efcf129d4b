#include "meta/namespace/partitioner.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "meta/intent_locks.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/entries.h"
#include "meta/records.h"
#include "protocol/partitioning.h"

namespace ridge {
namespace {

// A directory counts as shared once its successive changes came from different sessions this many times.
constexpr uint32_t kSharedSessionSwitchCount = 16;
// A directory only grows past this while shards are unavailable. It then stays on one shard.
constexpr uint64_t kMaxMovedEntryCount = 524288;
constexpr size_t kMaxCandidateCount = 16384;
constexpr size_t kMaxConcurrentAttemptCount = 4;
// Bounds each step during which the directory is locked.
constexpr Duration kStepTimeout = 5s;
constexpr Duration kRetryDelay = 10s;

}  // namespace

Partitioner::Partitioner(Shard& shard, Coordinator& coordinator, const NameReservations& name_reservations)
    : shard_(shard), coordinator_(coordinator), name_reservations_(name_reservations) {}

void Partitioner::record_change(const Inode& directory, SessionId session_id) {
  const DirectoryState& state = *directory.directory;
  if (state.partition_count > 0) return;
  const ShardOptions& options = shard_.get_options();
  if (state.entry_count < std::min(options.shared_partition_entry_count, options.partition_entry_count) ||
      state.entry_count > kMaxMovedEntryCount || shard_.get_map().get_shard_count() == 1) {
    return;
  }
  if (candidates_.size() >= kMaxCandidateCount && attempt_count_ == 0) candidates_.clear();
  Candidate& candidate = candidates_[directory.id];
  if (std::exchange(candidate.last_session_id, session_id) != session_id) ++candidate.session_switch_count;
  const bool is_due = state.entry_count >= options.partition_entry_count ||
                      candidate.session_switch_count >= kSharedSessionSwitchCount;
  if (!is_due || attempt_count_ >= kMaxConcurrentAttemptCount || get_time() < candidate.next_attempt_time)
    return;
  candidate.next_attempt_time = TimePoint::max();
  ++attempt_count_;
  tasks_.spawn(run_attempt(directory.id));
}

Task<> Partitioner::run_attempt(InodeId directory_id) {
  co_await yield_now();  // The caller is inside a transaction.
  const Status status = co_await create_partitions(directory_id, /*are_entries_repaired=*/false);
  --attempt_count_;
  if (status) {
    candidates_.erase(directory_id);
    co_return;
  }
  spdlog::info("shard {} did not partition directory inode {}: {}", shard_.get_id(), directory_id,
               status.error().message);
  candidates_[directory_id].next_attempt_time = get_time() + kRetryDelay;
}

Task<Status> Partitioner::create_partitions(InodeId directory_id, bool are_entries_repaired) {
  if (!are_entries_repaired) RIDGE_CO_TRY(check_no_entry_scan());
  RIDGE_CO_TRY(co_await check_shards_available(directory_id));
  co_return co_await partition_directory(directory_id, are_entries_repaired);
}

Status Partitioner::check_no_entry_scan() {
  if (!BackgroundTransaction(shard_.get_leadership())->get(make_key(KeyPrefix::kPendingEntryScan))) return {};
  return make_error(ErrorCode::kBusy, "the shard has not finished its entry scan after an override");
}

// So that the directory is not locked for a transaction that is bound to time out.
Task<Status> Partitioner::check_shards_available(InodeId directory_id) {
  std::vector<Task<Result<GetMinimumIssueTimeReply>>> probes;
  for (uint32_t index = 1; index < get_partition_count(shard_.get_map().get_shard_count()); ++index) {
    probes.push_back(shard_.get_connection().call_shard(
        get_partition_shard(directory_id, index, shard_.get_map().get_shard_count()),
        GetMinimumIssueTimeRequest{}));
  }
  for (const auto& reply : co_await when_all(std::move(probes))) RIDGE_CO_TRY(reply);
  co_return {};
}

Task<Status> Partitioner::partition_directory(InodeId directory_id, bool are_entries_repaired) {
  IntentLocks& locks = shard_.get_intent_locks();
  // The holder of an entry's lock may need to read the directory, so its lock is taken only after those end.
  const std::shared_ptr<void> entry_lock_block = locks.register_waiting_listing(directory_id);
  for (const TimePoint deadline = get_time() + kStepTimeout;;) {
    RIDGE_CO_TRY(co_await locks.wait_for_inode(directory_id, get_time() + kStepTimeout));
    const Status status = check_entries_unlocked(shard_, directory_id);
    if (status) break;
    locks.take_wait_request();
    if (!co_await locks.wait_for_release(deadline)) co_return status;
  }
  // The lock is not stored: without a decision, the end of the term aborts the transaction.
  locks.set_inode_lock(directory_id, true);
  const Status status = co_await partition_locked_directory(directory_id, are_entries_repaired);
  locks.set_inode_lock(directory_id, false);
  co_return status;
}

Task<Status> Partitioner::partition_locked_directory(InodeId directory_id, bool are_entries_repaired) {
  RIDGE_RECORD_BRANCH("directory partitioned");
  Leadership& leadership = shard_.get_leadership();
  // The shards that get the names would not recall these leases.
  shard_.get_leases().recall_all_leases(directory_id);
  co_await shard_.get_leases().wait_for_recalls();
  RIDGE_CO_ASSIGN(Inode directory,
                  shard_.get_inodes().load(*BackgroundTransaction(leadership), directory_id));
  if (directory.directory->partition_count == 0 && directory.directory->entry_count > kMaxMovedEntryCount) {
    co_return {};
  }
  Plan plan;
  std::vector<std::string> moved_keys = plan_partitions(plan, directory);
  Coordinator::Attempt attempt;
  Status status = co_await coordinator_.prepare(attempt, plan, kStepTimeout);
  if (status && !are_entries_repaired) status = check_no_entry_scan();
  if (status) {
    Transaction& transaction = leadership.begin_transaction();
    for (std::string& key : moved_keys) transaction.erase(std::move(key));
    shard_.get_inodes().store(transaction, directory);
    coordinator_.record_decision(transaction, attempt);
    co_await leadership.commit_transaction();
  }
  coordinator_.finish(std::move(attempt));
  co_return status;
}

std::vector<std::string> Partitioner::plan_partitions(Plan& plan, Inode& directory) {
  const uint32_t partition_count = get_partition_count(shard_.get_map().get_shard_count());
  Inode copy = directory;
  copy.directory = DirectoryState{.policy = directory.directory->policy,
                                  .partition_count = partition_count,
                                  .time_assignment_count = directory.directory->time_assignment_count,
                                  .trash_retention = directory.directory->trash_retention};
  copy.links.clear();
  copy.xattr_list_size = 0;
  copy.xattr_total_size = 0;
  copy.charged_xattr_bytes = 0;
  std::vector<DirectoryCreation> partitions(
      partition_count,
      DirectoryCreation{.inode = copy,
                        .reserved_names = name_reservations_.list_reserved_names(directory.id)});
  std::vector<std::string> moved_keys;
  const auto assign_entry = [&](DirectoryCursor position, std::string_view name, EntryRecord entry) {
    const uint32_t index = get_partition_index(position, partition_count);
    DirectoryState& state = index == 0 ? *directory.directory : *partitions[index].inode.directory;
    ++state.entry_count;
    state.subdirectory_count += uint64_t{entry.is_directory()};
    if (index == 0) return true;
    partitions[index].entries.push_back({std::string(name), entry});
    moved_keys.push_back(make_entry_key(directory.id, position, name));
    return true;
  };
  if (directory.directory->partition_count == 0) {
    directory.directory = copy.directory;
    scan_entries(*BackgroundTransaction(shard_.get_leadership()), directory.id, {}, assign_entry);
  }
  for (uint32_t index = 1; index < partition_count; ++index) {
    plan.changes[get_partition_shard(directory.id, index, shard_.get_map().get_shard_count())]
        .directory_creations.push_back(std::move(partitions[index]));
  }
  return moved_keys;
}

}  // namespace ridge
