#include "meta/jobs/tree_removal.h"

#include <deque>

#include "base/simulation_hooks.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/operations.h"
#include "meta/namespace/planning.h"
#include "meta/prefetching_transaction.h"

namespace ridge {
namespace {

// Files whose inodes are on another shard are planned one by one, and stay locked during a round trip.
constexpr size_t kMaxBatchFileCount = 16;

Task<Status> plan_entry_removal(TreeStep& step, const NamedEntry& named, Plan& plan) {
  const RemoveRequest request{{}, step.get_scope().directory_id, named.name, named.entry.is_directory()};
  const Status status = co_await plan_remove(step.get_services(), plan, request);
  if (plan.observed_entry && plan.observed_entry->expected_id != named.entry.inode_id)
    co_return make_not_found_error(named.name);
  co_return status;
}

class PageRemover {
 public:
  PageRemover(TreeStep& step, TreePageResult& result) : step_(step), result_(result) {}

  Task<Status> remove_files(std::span<const NamedEntry> files) {
    std::deque<ReplyBarrier> barriers;
    for (size_t count = 0; !files.empty() && status_; files = files.subspan(count)) {
      count = std::min(files.size(), kTreeTurnEntryCount);
      co_await step_.wait_for_turn();
      status_ = co_await remove_local_files(files.first(count), barriers.emplace_back());
    }
    TaskGroup removals;
    for (const auto& [shard_id, shard_files] : remaining_files_) {
      for (FileList group = shard_files; !group.empty() && status_;) {
        const FileList batch = group.first(std::min(group.size(), kMaxBatchFileCount));
        group = group.subspan(batch.size());
        co_await step_.wait_for_turn();
        removals.spawn(remove_batch(batch));
      }
    }
    co_await removals.join();
    for (ReplyBarrier& barrier : barriers) {
      if (barrier) co_await *barrier;
    }
    co_return status_;
  }

 private:
  using FileList = std::span<const NamedEntry* const>;

  // Removes, in one transaction, the files that need no other shard, no lock and no error message. It adds
  // the others to `remaining_files_`.
  Task<Status> remove_local_files(std::span<const NamedEntry> files, ReplyBarrier& barrier) {
    Namespace& services = step_.get_services();
    const ShardId shard_id = services.shard.get_id();
    const InodeId directory_id = step_.get_scope().directory_id;
    Plan plan{.caller = make_caller(services.shard.get_internal_identity(), step_.get_scope().credentials)};
    Result<InspectEntryReply> inspection = inspect_own_entry(services, plan, {directory_id, files[0].name});
    std::vector<std::pair<const NamedEntry*, ShardChanges>> removals;
    for (const NamedEntry& file : files) {
      if (inspection) {
        const Link link{directory_id, file.name};
        inspection->entry = file.entry;
        plan.changes.clear();
        plan_entry_change(services, plan, link, *inspection, {});
        RIDGE_CO_TRY(co_await plan_unlinking(services, plan, link, *inspection));
      }
      if (plan.changes.size() == 1 && plan.changes.contains(shard_id))
        removals.emplace_back(&file, std::move(plan.changes.at(shard_id)));
      else
        remaining_files_[get_shard_id(file.entry.inode_id)].push_back(&file);
    }
    const auto apply_removals = [&](RequestContext& step_context) {
      std::vector<InodeId> inode_ids;
      inode_ids.reserve(removals.size());
      for (const auto& [file, changes] : removals) inode_ids.push_back(file->entry.inode_id);
      PrefetchingTransaction transaction(step_context.transaction, std::move(inode_ids));
      RequestContext context{transaction, step_context.caller, step_context.session_id, step_context.now};
      for (const auto& [file, changes] : removals) {
        if (check_changes(services, context, changes)) {
          apply_changes(services, context, changes);
          record_success(*file);
        } else {
          remaining_files_[shard_id].push_back(file);
        }
      }
    };
    co_return removals.empty() ? Status() : co_await step_.run_mutation(apply_removals, barrier);
  }

  Task<Status> plan_batch(FileList files, Plan& plan) {
    for (const NamedEntry* file : files) RIDGE_CO_TRY(co_await plan_entry_removal(step_, *file, plan));
    co_return {};
  }

  // Tries one transaction for all of `files`. If that fails, each file gets its own result.
  Task<> remove_batch(FileList files) {
    if (files.size() > 1 && co_await step_.run_plan([&](Plan& plan) { return plan_batch(files, plan); })) {
      RIDGE_RECORD_BRANCH("files of another shard removed together");
      for (const NamedEntry* file : files) record_success(*file);
      co_return;
    }
    TaskGroup removals;
    for (const NamedEntry* file : files) {
      co_await step_.wait_for_turn();
      if (status_) removals.spawn(remove_file(*file));
    }
    co_await removals.join();
  }

  Task<> remove_file(const NamedEntry& file) {
    const Status status = co_await remove_tree_entry(step_, file);
    if (status) co_return record_success(file);
    const ErrorCode code = status.error().code;
    if (is_step_outage(code) || code == ErrorCode::kStalePath || code == ErrorCode::kWrongShard)
      status_ = status;
    else if (code != ErrorCode::kNotFound)
      result_.events.push_back({file.name, status.error()});
  }

  void record_success(const NamedEntry& file) {
    ++result_.success_count;
    if (step_.get_scope().should_report_successes) result_.events.push_back({file.name});
  }

  TreeStep& step_;
  TreePageResult& result_;
  absl::btree_map<ShardId, std::vector<const NamedEntry*>> remaining_files_;  // By the shard of the inode.
  Status status_;
};

}  // namespace

Task<Status> remove_tree_files(TreeStep& step, std::span<const NamedEntry> files, TreePageResult& result) {
  // In this order, consecutive files share blocks of the store, and their keys are written in ascending
  // order.
  std::vector<NamedEntry> sorted_files(files.begin(), files.end());
  std::ranges::stable_sort(sorted_files, {}, [](const NamedEntry& file) { return file.entry.inode_id; });
  co_return co_await PageRemover(step, result).remove_files(sorted_files);
}

Task<Status> remove_tree_entry(TreeStep& step, const NamedEntry& named) {
  co_return co_await step.run_plan([&](Plan& plan) { return plan_entry_removal(step, named, plan); });
}

}  // namespace ridge
