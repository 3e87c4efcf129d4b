#include "fuse/fenced_requests.h"

#include "protocol/failed_save_messages.h"
#include "protocol/file_messages.h"
#include "protocol/lifecycle_messages.h"
#include "protocol/mirror_messages.h"
#include "protocol/namespace_messages.h"
#include "protocol/replacement_messages.h"
#include "protocol/trash_messages.h"
#include "protocol/tree_job_messages.h"

namespace ridge {
namespace {

template <typename Request, typename... OtherRequests>
Status set_header_fences(MethodId method, const std::vector<SessionFence>& fences, RelayedMessage& message) {
  if (method == Request::kMethod) {
    RIDGE_ASSIGN(Request request, decode_message<Request>(message.unwrap_message()));
    request.header.lock_fences = fences;
    message = RelayedMessage::wrap_message(encode_message(request));
  } else if constexpr (sizeof...(OtherRequests) > 0) {
    return set_header_fences<OtherRequests...>(method, fences, message);
  }
  return {};
}

Status set_direct_fences(MethodId method, const std::vector<SessionFence>& fences, RelayedMessage& message) {
  return set_header_fences<CreateRequest, RemoveRequest, LinkRequest, RenameRequest, SetAttributesRequest,
                           SetXattrRequest, CommitWriteRequest, PunchHoleRequest, CreateStagingFileRequest,
                           ReplaceContentsRequest, ChangeMirrorsRequest, RestoreFileRequest,
                           DismissFailedSaveRequest, RestoreTrashRequest, PurgeTrashRequest,
                           SetTrashRetentionRequest, SetLifecycleRuleRequest, StartTreeJobRequest>(
      method, fences, message);
}

}  // namespace

Status set_lock_fences(MethodId method, const std::vector<SessionFence>& fences, RelayedMessage& message) {
  if (fences.empty()) return {};
  if (method != RelayRequest::kMethod) return set_direct_fences(method, fences, message);
  RIDGE_ASSIGN(RelayRequest request, decode_message<RelayRequest>(message.unwrap_message()));
  RIDGE_TRY(set_direct_fences(request.method, fences, request.message));
  message = RelayedMessage::wrap_message(encode_message(request));
  return {};
}

}  // namespace ridge
