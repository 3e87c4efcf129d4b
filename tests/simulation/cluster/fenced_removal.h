#pragma once

#include "client/namespace/tree_jobs.h"
#include "simulation/cluster/hooks.h"
#include "support/simulation_test.h"

namespace ridge {

inline bool is_lost_lock_error(const Status& status) {
  return !status && status.error().message.ends_with(make_lost_lock_error().message);
}

// False if the shards confirm all `fences`. A fence from before a loss stays invalid after the release.
inline Task<bool> may_have_lost_lock(ShardCaller& caller, std::set<SessionFence> fences) {
  for (const SessionFence& fence : fences) {
    const ConfirmFenceRequest request{caller.get_session_id(), fence};
    if (!co_await caller.get_connection().call_shard(fence.shard_id, request)) co_return true;
  }
  co_return false;
}

// Like remove_tree(), beside the lock workload. A lost lock fails the rest of the job, so it returns that
// error, and reports no later result. That error fails the run if the client has lost no lock.
inline Task<Status> remove_tree_unless_fenced(ShardCaller& caller, Link link, InodeId root_id,
                                              TreeJobObserver observer) {
  std::set<SessionFence> fences;
  const auto record_fences = [&] {
    for (const SessionFence& fence : caller.get_lock_fences().list_fences(/*user_id=*/0))
      fences.insert(fence);
  };
  record_fences();
  Status fence_status;
  TreeJobObserver filter = observer;
  filter.report_result = [&](const std::string& path, const Status& status) {
    if (is_lost_lock_error(status)) fence_status = status;
    if (fence_status) observer.report_result(path, status);
  };
  const Status job_status = co_await remove_tree(caller, {}, std::move(link), root_id, std::move(filter));
  if (is_lost_lock_error(job_status) || is_lost_lock_error(fence_status)) {
    increment_counter("fenced tree removal");
    record_fences();
    EXPECT_TRUE(co_await may_have_lost_lock(caller, std::move(fences)))
        << "removal fenced without a lost lock";
  }
  RIDGE_CO_TRY(job_status);
  co_return fence_status;
}

}  // namespace ridge
