#include "meta/lifecycle/rule_scheduler.h"

#include "base/simulation_hooks.h"
#include "meta/jobs/tree_operation.h"
#include "meta/lifecycle/rule_expiry.h"
#include "meta/records.h"

namespace ridge {
namespace {

// A tick that takes much longer is a pause of the process, during which nobody could use a file.
constexpr Duration kTickInterval = kMaxClockStep / 2;
// The groups of one queue that are visited at a time.
constexpr size_t kMaxVisitCount = 32;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 1h;
// Visits of one group are this fraction of the rule's delay apart, so that they share the reads of its
// inodes.
constexpr int kVisitIntervalDivisor = 32;

// True if a later attempt needs no operator.
bool is_transient_failure(ErrorCode code) {
  return code == ErrorCode::kInterrupted || code == ErrorCode::kStaleHandle || code == ErrorCode::kNotFound ||
         code == ErrorCode::kConflict || code == ErrorCode::kStalePath;
}

}  // namespace

// Derives the record of a group from its inodes and their rules, in one transaction.
class RuleScheduler::GroupUpdate {
 public:
  GroupUpdate(RuleScheduler& owner, const PathMap& paths, LifecycleQueue queue)
      : owner_(owner), paths_(paths), queue_(queue) {}

  std::vector<DueAction> apply_to(InodeGroupId group_id, LifecycleGroup& group,
                                  std::span<const Inode> inodes) {
    for (const Inode& inode : inodes) add_file(inode, group.find_file(get_group_offset(inode.id)));
    // A group must not lose its turn in another queue.
    const auto keep_earlier_time = [](std::optional<RunTime>& new_time, std::optional<RunTime> old_time) {
      if (new_time && old_time) new_time = std::min(new_time, old_time);
    };
    if (queue_ != LifecycleQueue::kConversions)
      keep_earlier_time(new_group_.conversion_time, group.conversion_time);
    if (queue_ != LifecycleQueue::kExpiries) keep_earlier_time(new_group_.expiry_time, group.expiry_time);
    group = std::move(new_group_);
    owner_.index_.get_uses().set_awaiting_files(group_id, awaiting_offsets_);
    return std::move(actions_);
  }

 private:
  void add_file(const Inode& inode, const TrackedFile* old_file) {
    TrackedFile file = old_file != nullptr ? *old_file : TrackedFile{get_group_offset(inode.id)};
    const auto old_scope_ids = std::exchange(file.expiry_scope_ids, {});
    if (std::exchange(file.change_time, inode.change_time) != inode.change_time) file.use_time = now_;
    const Link* conversion_link = nullptr;
    for (const Link& link : inode.links) {
      const LifecycleRule* rule = find_rule(link);
      if (rule == nullptr) continue;
      if (rule->actions.conversion && conversion_link == nullptr) conversion_link = &link;
      if (!rule->actions.expiry_delay) continue;
      const uint64_t scope_id = get_scope_id(*rule, paths_.at(link.directory_id));
      if (std::ranges::count(file.expiry_scope_ids, scope_id) > 0) continue;
      file.expiry_scope_ids.push_back(scope_id);
      if (std::ranges::count(old_scope_ids, scope_id) == 0) file.use_time = now_;
    }
    const uint64_t failed_rule_id = std::exchange(file.failed_rule_id, 0);
    const auto keep_failure = [&](const LifecycleRule& rule) {
      if (rule.id == failed_rule_id) file.failed_rule_id = failed_rule_id;
    };
    const bool was_unconverted = std::exchange(file.conversion_rule_id, 0) != 0;
    if (conversion_link != nullptr && schedule_conversion(inode, *conversion_link, was_unconverted, file))
      keep_failure(*find_rule(*conversion_link));
    for (const Link& link : inode.links) {
      const LifecycleRule* rule = find_rule(link);
      if (rule != nullptr && rule->actions.expiry_delay && schedule_expiry(inode, link, *rule, file))
        keep_failure(*rule);
    }
    if (file.conversion_rule_id != 0 || !file.expiry_scope_ids.empty())
      new_group_.files.push_back(std::move(file));
  }

  const LifecycleRule* find_rule(const Link& link) const {
    return owner_.resolver_.find_rule(paths_.at(link.directory_id).steps);
  }

  // These two return true if the action is due.
  bool schedule_conversion(const Inode& inode, const Link& link, bool was_unconverted, TrackedFile& file) {
    const LifecycleRule& rule = *find_rule(link);
    const LifecycleConversion& conversion = *rule.actions.conversion;
    const FileLayout& layout = inode.contents.layout;
    const Result<ConversionPlan> plan = plan_rule_conversion(layout, conversion, owner_.shard_.get_map());
    if (plan && plan->empty()) return false;
    file.conversion_rule_id = rule.id;
    if (std::exchange(file.data_generation, layout.data_generation) != layout.data_generation ||
        !was_unconverted) {
      // A conversion loses no data, so it may trust the wall clock for the age of an existing file.
      file.write_time = now_ - std::clamp<Duration>(get_runtime().get_wall_time() - inode.change_time, 0s,
                                                    conversion.delay);
    }
    const RunTime due_time = file.write_time + conversion.delay;
    schedule_visit(new_group_.conversion_time, due_time, conversion.delay, LifecycleQueue::kConversions);
    if (due_time <= now_ && queue_ == LifecycleQueue::kConversions) add_action(inode, link, rule);
    return due_time <= now_;
  }

  bool schedule_expiry(const Inode& inode, const Link& link, const LifecycleRule& rule,
                       const TrackedFile& file) {
    const RunTime due_time = get_expiry_time(owner_.index_, file, rule);
    schedule_visit(new_group_.expiry_time, due_time, *rule.actions.expiry_delay, LifecycleQueue::kExpiries);
    if (due_time > now_) return false;
    const bool is_in_use = is_file_in_use(owner_.services_, inode.id);
    awaiting_offsets_[file.offset] = is_in_use || owner_.index_.get_uses().is_awaiting_expiry(inode.id);
    // The holder's next reports then tell whether it has used the file.
    LeaseTable& leases = owner_.shard_.get_leases();
    if (leases.allows_leased_open(inode.id)) leases.recall_leases({inode.id});
    if (queue_ == LifecycleQueue::kExpiries && !is_in_use) add_action(inode, link, rule);
    return true;
  }

  // An action that starts now gets a visit too, which repeats it after a failure or a failover.
  void schedule_visit(std::optional<RunTime>& visit_time, RunTime due_time, Duration rule_delay,
                      LifecycleQueue queue) const {
    Duration min_delay = kTickInterval;
    if (queue == queue_) {
      min_delay = due_time <= now_
                      ? std::clamp((now_ - due_time) / 4, kMinRetryDelay, kMaxRetryDelay)
                      : std::clamp(rule_delay / kVisitIntervalDivisor, kTickInterval, kMaxRetryDelay);
    }
    visit_time = std::min(visit_time.value_or(RunTime::max()), std::max(due_time, now_ + min_delay));
  }

  void add_action(const Inode& inode, const Link& link, const LifecycleRule& rule) {
    actions_.push_back(
        {inode.id, inode.contents.layout.data_generation, link, paths_.at(link.directory_id).steps, rule});
  }

  RuleScheduler& owner_;
  const PathMap& paths_;
  const LifecycleQueue queue_;
  const RunTime now_ = owner_.index_.get_run_time();
  LifecycleGroup new_group_;
  FileUseTable::OffsetSet awaiting_offsets_;
  std::vector<DueAction> actions_;
};

RuleScheduler::RuleScheduler(Namespace& services, RuleResolver& resolver)
    : services_(services), resolver_(resolver) {
  tasks_.spawn(run_clock());
  tasks_.spawn(store_uses());
  for (const auto queue : {LifecycleQueue::kChanges, LifecycleQueue::kConversions, LifecycleQueue::kExpiries})
    tasks_.spawn(dispatch_groups(queue));
}

// The clock follows the slower of the monotonic and the wall clock, so one wrong clock expires nothing early.
Task<> RuleScheduler::run_clock() {
  for (RunTime stored_time = index_.get_run_time();;) {
    const TimePoint start_time = get_time();
    const WallTime start_wall_time = get_runtime().get_wall_time();
    co_await sleep_for(kTickInterval);
    const Duration wall_duration = get_runtime().get_wall_time() - start_wall_time;
    index_.advance_clock(
        RIDGE_IS_BUG_PLANTED("expiry-trusts-wall-clock")
            ? std::max<Duration>(wall_duration, 0s)
            : std::clamp<Duration>(std::min<Duration>(get_time() - start_time, wall_duration), 0s,
                                   kMaxClockStep));
    clock_advanced_.notify_all();
    if (index_.get_table().rules.empty() || index_.get_run_time() < stored_time + index_.get_batch_delay())
      continue;
    stored_time = index_.get_run_time();
    index_.store_state(*BackgroundTransaction(leadership_));
  }
}

Task<> RuleScheduler::store_uses() {
  while (true) {
    co_await clock_advanced_.wait();
    for (const InodeGroupId group_id : index_.get_uses().list_old_groups(index_.get_batch_delay())) {
      co_await leadership_.yield_to_requests();
      co_await leadership_.wait_for_capacity();
      index_.update_group(*BackgroundTransaction(leadership_), group_id, [](LifecycleGroup&) {});
    }
  }
}

Task<> RuleScheduler::dispatch_groups(LifecycleQueue queue) {
  absl::flat_hash_set<InodeGroupId> running_ids;
  TaskGroup visits;
  for (LifecycleQueueEntry cursor;;) {
    co_await visits.join(kMaxVisitCount - 1);
    co_await yield_now();
    const auto entry = LifecycleIndex::find_next_entry(*BackgroundTransaction(leadership_), queue, cursor);
    if (!entry || entry->time > index_.get_run_time()) {
      // The next scan does not cross the erased keys again.
      cursor = std::max(cursor, {index_.get_run_time()});
      co_await clock_advanced_.wait();
      continue;
    }
    cursor = {entry->time, InodeGroupId{to_integer(entry->group_id) + 1}};
    // The running visit ends with an update, which queues the group again.
    if (queue == LifecycleQueue::kChanges || running_ids.insert(entry->group_id).second)
      visits.spawn(visit_group(queue, *entry, running_ids));
  }
}

Task<> RuleScheduler::visit_group(LifecycleQueue queue, LifecycleQueueEntry entry,
                                  absl::flat_hash_set<InodeGroupId>& running_ids) {
  if (queue == LifecycleQueue::kChanges) {
    // A change that found the group queued, such as the move of an ancestor, has had no batch delay.
    resolver_.discard_paths_before(index_.begin_update(entry.group_id));
    co_await update_group(entry.group_id, queue);
    LifecycleIndex::erase_entry(*BackgroundTransaction(leadership_), queue, entry);
    co_return;
  }
  TaskGroup actions;
  InodeId last_inode_id{};
  std::vector<DueAction> due_actions = co_await update_group(entry.group_id, queue);
  for (DueAction& action : due_actions) {
    // The names of one file would conflict.
    if (std::exchange(last_inode_id, action.inode_id) == action.inode_id) co_await actions.join();
    actions.spawn(run_action(queue, std::move(action)));
  }
  co_await actions.join();
  if (!due_actions.empty()) co_await update_group(entry.group_id, queue);
  running_ids.erase(entry.group_id);
}

std::vector<Inode> RuleScheduler::read_files(Transaction& transaction, InodeGroupId group_id) {
  std::vector<Inode> files;
  const InodeId end_id = get_group_inode(group_id, kInodeGroupSize);
  for (InodeId next_id = get_group_inode(group_id, 0); next_id != end_id;) {
    InodeTable::Page page = shard_.get_inodes().scan(transaction, next_id, end_id, SIZE_MAX);
    next_id = page.end_id;
    for (Inode& inode : page.inodes) {
      inode.contents.first_chunk.reset();
      if (inode.type == FileType::kRegular && !inode.links.empty()) files.push_back(std::move(inode));
    }
  }
  return files;
}

Task<std::vector<RuleScheduler::DueAction>> RuleScheduler::update_group(InodeGroupId group_id,
                                                                        LifecycleQueue queue) {
  PathMap paths;
  for (Backoff backoff(100ms, 2s);;) {
    co_await shard_.wait_for_scan_turn();
    co_await leadership_.wait_for_capacity();
    absl::btree_set<InodeId> directory_ids;
    {
      const BackgroundTransaction transaction(leadership_);
      const std::vector<Inode> inodes = read_files(*transaction, group_id);
      for (const Inode& inode : inodes) {
        for (const Link& link : inode.links) {
          if (!paths.contains(link.directory_id)) directory_ids.insert(link.directory_id);
        }
      }
      if (directory_ids.empty()) {
        std::vector<DueAction> actions;
        index_.update_group(*transaction, group_id, [&](LifecycleGroup& group) {
          actions = GroupUpdate(*this, paths, queue).apply_to(group_id, group, inodes);
        });
        co_return actions;
      }
    }
    std::vector<Task<Result<ResolvedPath>>> lookups;
    for (const InodeId directory_id : directory_ids)
      lookups.push_back(resolver_.find_cached_path(directory_id));
    std::vector<Result<ResolvedPath>> results = co_await when_all(std::move(lookups));
    for (size_t index = 0; const InodeId directory_id : directory_ids) {
      if (Result<ResolvedPath>& path = results[index++]) paths[directory_id] = std::move(*path);
    }
    if (std::ranges::all_of(results, [](const auto& path) { return path.has_value(); })) continue;
    paths.clear();
    co_await backoff.wait();
  }
}

void RuleScheduler::set_failure(const DueAction& action, std::string_view verb, const Error& error) {
  const BackgroundTransaction transaction(leadership_);
  index_.record_failure(action.rule.id, action.inode_id,
                        fmt::format("cannot be {}: {}", verb, error.message));
  index_.update_group(*transaction, get_inode_group(action.inode_id), [&](LifecycleGroup& group) {
    if (TrackedFile* file = group.find_file(get_group_offset(action.inode_id)))
      file->failed_rule_id = action.rule.id;
  });
}

Task<> RuleScheduler::run_action(LifecycleQueue queue, DueAction action) {
  if (queue == LifecycleQueue::kExpiries) {
    const Status status =
        co_await expire_link(services_, resolver_, action.inode_id, action.link, action.path, action.rule);
    if (!status && !is_transient_failure(status.error().code) && !is_step_outage(status.error().code))
      set_failure(action, "expired", status.error());
    co_return;
  }
  const std::string encoded_rule = encode(action.rule);
  const auto is_current = [&] {
    const LifecycleRule* rule = resolver_.find_rule(action.path);
    return rule != nullptr && encode(*rule) == encoded_rule;
  };
  const Status status = co_await converter_.convert_file(action.inode_id, action.generation, action.link,
                                                         action.path, action.rule, is_current);
  if (!status && !is_transient_failure(status.error().code)) set_failure(action, "converted", status.error());
}

}  // namespace ridge
