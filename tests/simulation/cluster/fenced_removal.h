#pragma once

#include "client/namespace/tree_jobs.h"

namespace ridge {

// Like remove_tree(), beside the lock workload. A lost lock fails the rest of the job, so it returns that
// error, and reports no later result.
inline Task<Status> remove_tree_unless_fenced(ShardCaller& caller, Link link, InodeId root_id,
                                              TreeJobObserver observer) {
  Status fence_status;
  TreeJobObserver filter = observer;
  filter.report_result = [&](const std::string& path, const Status& status) {
    if (!status && status.error().message.ends_with(make_lost_lock_error().message)) fence_status = status;
    if (fence_status) observer.report_result(path, status);
  };
  RIDGE_CO_TRY(co_await remove_tree(caller, {}, std::move(link), root_id, std::move(filter)));
  co_return fence_status;
}

}  // namespace ridge
