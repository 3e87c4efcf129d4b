#include "meta/jobs/job_walker.h"

#include <absl/container/node_hash_map.h>
#include <fmt/format.h>

#include "base/inode_set.h"
#include "base/simulation_hooks.h"
#include "meta/jobs/tree_operation.h"

namespace ridge {
namespace {

// Of one job on one shard. They share log entries, which matters for small directories.
constexpr uint64_t kMaxConcurrentStepCount = 128;
// A step with a path up to this size does not wait for JobWalkBudget::long_path_bytes.
constexpr uint64_t kMaxShortPathBytes = RIDGE_STEP_SIZE(16) * uint64_t{256};
constexpr Duration kStepRetryDelay = 250ms;

// A directory that is being visited. The top one is the root's parent, and has no name.
struct JobDirectory {
  const JobDirectory* parent = nullptr;
  InodeId id{};
  std::string name;
  size_t depth = 0;
  uint64_t path_bytes = 0;  // The memory of its Credentials::assumed_path.
  Status listing_status;
};

struct ShardWindow {
  Semaphore step_permits{kMaxConcurrentStepCount};
};

bool is_missing(const Status& status) {
  return status.has_error_code(ErrorCode::kNotFound) || status.has_error_code(ErrorCode::kStaleHandle) ||
         status.has_error_code(ErrorCode::kStalePath);
}

// Returns the path of `name` in `directory`, relative to the root.
std::string make_relative_path(const JobDirectory& directory, std::string_view name) {
  std::vector<std::string_view> names;
  for (const JobDirectory* ancestor = &directory; ancestor->depth > 0; ancestor = ancestor->parent)
    names.push_back(std::exchange(name, ancestor->name));
  return fmt::to_string(fmt::join(names.rbegin(), names.rend(), "/"));
}

class JobWalker {
 public:
  JobWalker(Namespace& services, TreeJobRun& run, JobWalkBudget& budget)
      : services_(services), run_(run), budget_(budget) {}

  Task<> visit_root() {
    const JobDirectory parent{.id = job_.link.directory_id};
    co_await visit_directory(parent, {job_.link.name, {job_.root_id, FileType::kDirectory}});
  }

 private:
  TreeStepScope make_scope(const JobDirectory& directory) const {
    TreeStepScope scope{services_.shard.get_id(), job_.job_id,  job_.kind,       job_.should_report_successes,
                        job_.credentials,         directory.id, job_.lock_fences};
    if (!operation_.changes_tree || RIDGE_IS_BUG_PLANTED("tree-step-ignores-path")) return scope;
    std::vector<PathStep>& path = scope.credentials.assumed_path;
    for (const JobDirectory* ancestor = &directory; ancestor != nullptr; ancestor = ancestor->parent)
      path.push_back({ancestor->id, ancestor->name});
    std::ranges::reverse(path);
    return scope;
  }

  Error record_cancellation() {
    run_.progress.was_cancelled = true;
    return {ErrorCode::kInterrupted, "the job was cancelled"};
  }

  // All jobs share the budget, so steps that would only wait for a silent requester do not take it.
  Task<Semaphore::Permit> acquire_path_permit(uint64_t path_bytes) {
    while (true) {
      {
        Semaphore::Permit permit = co_await budget_.long_path_bytes.acquire(path_bytes);
        if (!is_requester_silent_ || job_.is_cancelled) co_return permit;
      }
      if (co_await run_.confirm_requester()) is_requester_silent_ = false;
    }
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> call_shard(ShardId shard_id, const JobDirectory& directory,
                                                   const Request& step) {
    Semaphore::Permit permit;
    if (operation_.changes_tree && directory.path_bytes > kMaxShortPathBytes)
      permit = co_await acquire_path_permit(directory.path_bytes);
    if (job_.is_cancelled) co_return record_cancellation();
    Request request = step;
    request.scope = make_scope(directory);
    auto reply = co_await services_.shard.get_connection().call_shard(shard_id, request);
    is_requester_silent_ |= reply.has_error_code(ErrorCode::kWouldBlock);
    co_return reply;
  }

  // Repeats `request` until the shard that has `position` answers. Returns kInterrupted after a cancellation.
  template <typename Request>
  Task<Result<typename Request::Reply>> send_step(const JobDirectory& directory, DirectoryCursor position,
                                                  Request request) {
    for (bool was_route_reset = false;;) {
      const ShardId shard_id = services_.router.get_shard(directory.id, position);
      const Semaphore::Permit permit = co_await windows_[shard_id].step_permits.acquire();
      auto reply = co_await call_shard(shard_id, directory, request);
      run_.stall_cause.reset();
      if (reply) co_return reply;
      if (reply.has_error_code(ErrorCode::kWouldBlock)) continue;  // The step has waited for the requester.
      if (services_.router.update_route(directory.id, reply.error(), was_route_reset)) continue;
      if (!is_step_outage(reply.error().code)) co_return reply;
      run_.stall_cause = reply.error();
      co_await sleep_for(kStepRetryDelay);
    }
  }

  static Task<> hold_permit(Task<> task, Semaphore::Permit /*permit*/) { co_await task; }

  // Runs `task` in `tasks`, or to its end if there is no permit.
  Task<> start_task(TaskGroup& tasks, Task<> task) {
    if (budget_.task_permits.get_available_count() == 0) co_return co_await task;
    tasks.spawn(hold_permit(std::move(task), co_await budget_.task_permits.acquire()));
  }

  Task<> record_page(const JobDirectory& directory, TreePageResult result) {
    TreeJobProgress& progress = run_.progress;
    progress.success_count += result.success_count;
    progress.totals.add_saturated(result.totals);
    for (const LinkedFile& file : result.linked_files) {
      if (linked_file_ids_.insert_id(file.inode_id)) progress.totals.add_saturated(file.totals);
    }
    for (TreeEvent& event : result.events) {
      co_await run_.wait_for_event_space();
      run_.add_event({make_relative_path(directory, event.path), std::move(event.error)});
    }
  }

  // Visits the positions [cursor, end) of `directory`, and all that is below them.
  Task<> visit_range(JobDirectory& directory, DirectoryCursor cursor, DirectoryCursor end) {
    TaskGroup tasks;
    while (cursor < end && directory.listing_status) {
      auto page = co_await send_step(directory, cursor, VisitTreePageRequest{.cursor = cursor});
      if (!page) {
        directory.listing_status = page.error();
        break;
      }
      cursor = page->next_cursor;
      for (uint32_t count = page->partition_count, index = count; index-- > 0;) {
        const DirectoryCursor begin = get_partition_begin(index, count);
        if (cursor < begin && begin < end)
          co_await start_task(tasks, visit_range(directory, begin, std::exchange(end, begin)));
      }
      co_await record_page(directory, std::move(page->result));
      for (NamedEntry& subdirectory : page->subdirectories)
        co_await start_task(tasks, visit_directory(directory, std::move(subdirectory)));
    }
    co_await tasks.join();
  }

  // For a root that has lost its name. An earlier attempt may have removed it.
  Task<Status> check_root_is_removed() {
    const Result<InodeReply> root = co_await services_.shard.get_connection().call_shard(
        services_.shard.get_id(), GetInodeRequest{.inode_id = job_.root_id});
    if (root.has_error_code(ErrorCode::kStaleHandle)) co_return {};
    RIDGE_CO_TRY(root);
    co_return record_cancellation();
  }

  Task<> visit_directory(const JobDirectory& parent, NamedEntry named) {
    JobDirectory directory{&parent, named.entry.inode_id, named.name, parent.depth + 1,
                           parent.path_bytes + sizeof(PathStep) + named.name.size()};
    Status& status = directory.listing_status;
    if (parent.depth > kMaxTreeJobDepth) {
      status = make_error(ErrorCode::kTooLarge, "it is over {} levels deep; move it nearer to the top",
                          kMaxTreeJobDepth);
    }
    co_await visit_range(directory, 0, kEndCursor);
    if (!status && !is_missing(status)) status = add_context(status.error(), "cannot list the directory");
    if (operation_.finish_directory != nullptr && !status.has_error_code(ErrorCode::kStalePath)) {
      const Result<EmptyReply> reply = co_await send_step(parent, hash_name(parent.id, named.name),
                                                          FinishTreeDirectoryRequest{.subdirectory = named});
      if (reply)
        status = {};
      else if (status || is_missing(status))
        status = reply.error();
    }
    if (is_missing(status) && parent.depth > 0) co_return;
    if (is_missing(status) && operation_.changes_tree) status = co_await check_root_is_removed();
    if (status.has_error_code(ErrorCode::kInterrupted)) {
      record_cancellation();
      co_return;
    }
    run_.progress.success_count += uint64_t{status.has_value()};
    if (status && !job_.should_report_successes) co_return;
    co_await run_.wait_for_event_space();
    run_.add_event(
        {make_relative_path(parent, named.name), status ? std::nullopt : std::optional(status.error())});
  }

  Namespace& services_;
  TreeJobRun& run_;
  JobWalkBudget& budget_;
  const TreeJobRecord& job_ = run_.record;
  const TreeOperation& operation_ = *find_tree_operation(job_.kind);
  absl::node_hash_map<ShardId, ShardWindow> windows_;
  InodeSet linked_file_ids_;
  bool is_requester_silent_ = false;  // A step has timed out waiting for it, and it is not confirmed yet.
};

}  // namespace

Task<> walk_job_tree(Namespace& services, TreeJobRun& run, JobWalkBudget& budget) {
  co_await JobWalker(services, run, budget).visit_root();
}

}  // namespace ridge
