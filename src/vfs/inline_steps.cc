// Answers the requests for the directories of a path without a Request and its coroutines
// (journal/805-walk-steps-without-handlers.md).
//
// Such a step directly follows another step of the same call, and the first one is a getattr with a handler.
// That handler has ended the state that the thread's earlier requests have left in the MountContext. So a
// step repeats only the effects of a handler that last until the thread's next request with one.

#include "base/simulation_hooks.h"
#include "cluster/rate_limiter.h"
#include "vfs/operations.h"

namespace ridge {

// A cap delays each request. The other waits of Request::wait_for_admission() concern no reply from memory.
bool Dispatcher::allows_inline_steps() const {
  return !context_.client.get_connection().get_rate_limiter().has_limits();
}

bool Dispatcher::try_inline_getattr(const KernelRequest& request) {
  if (!allows_inline_steps()) return false;
  const Attributes* directory = context_.walks.try_inline_getattr({request.thread_id, request.node_id});
  if (directory == nullptr) return false;
  context_.load_recorder.count_inline_request(request.thread_id);
  context_.acls.record_attributes(*directory);
  context_.channel.send_attributes(request.handle, *directory);
  return true;
}

bool Dispatcher::try_inline_lookup(const KernelRequest& request, std::string_view name) {
  if (!allows_inline_steps()) return false;
  const NodeLink link{request.node_id, name};
  NodeId node_id = 0;
  const Attributes* directory =
      context_.walks.try_inline_lookup({request.thread_id, request.node_id}, link, node_id);
  if (directory == nullptr) return false;
  RIDGE_RECORD_BRANCH("lookup answered without a handler");
  // The kernel's retry uses no memory.
  context_.retries.erase(request.thread_id);
  context_.thread_lookups.record_lookup(request.thread_id, link, {node_id, directory->inode_id});
  context_.load_recorder.count_inline_request(request.thread_id);
  context_.acls.record_attributes(*directory);
  if (!context_.channel.send_entry(request.handle, make_directory_reply(*directory, node_id)))
    context_.directory_nodes.remove_references(node_id, 1);
  return true;
}

}  // namespace ridge
