#include "vfs/dispatcher.h"

namespace ridge {
namespace {

// How long the requests that were running at the unmount may take to finish.
constexpr Duration kDrainTimeout = 5s;
constexpr Duration kWriteBackTimeout = 60s;

}  // namespace

Task<Status> Dispatcher::stop_requests(const std::function<bool()>& is_connected) {
  context_.client.get_namespace().stop_lock_confirmations();
  co_await with_timeout(kDrainTimeout, context_.requests.join());
  Status status;
  if (is_connected() && !co_await with_timeout(kWriteBackTimeout, context_.page_cache.write_back_all_pages()))
    status = Error{ErrorCode::kTimeout, "the write-back of shared mappings timed out, so stores may be lost"};
  context_.requests.cancel_all();
  co_await context_.owners.close_mailbox();
  co_return status;
}

void Dispatcher::refuse_foreign_caller(const KernelRequest& kernel_request) {
  Request request(context_, kernel_request);
  request.mark_as_direct_read();  // It may be one.
  request.finish(request.log_refusal(fmt::format(
      "its caller, with uid {}, is outside the mount's PID namespace; run the mount in the host's "
      "PID namespace (docker run --pid=host, or hostPID in Kubernetes)",
      kernel_request.user_id)));
}

}  // namespace ridge
