#include "fuse/read_only_requests.h"

#include <algorithm>
#include <array>

#include "protocol/directory_time_messages.h"
#include "protocol/failed_save_messages.h"
#include "protocol/file_messages.h"
#include "protocol/lease_messages.h"
#include "protocol/lifecycle_messages.h"
#include "protocol/limit_messages.h"
#include "protocol/load_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/mirror_messages.h"
#include "protocol/move_log_messages.h"
#include "protocol/namespace_messages.h"
#include "protocol/quota_messages.h"
#include "protocol/relay_messages.h"
#include "protocol/root_messages.h"
#include "protocol/session_messages.h"
#include "protocol/shard_admin_messages.h"
#include "protocol/space_messages.h"
#include "protocol/storage_messages.h"
#include "protocol/trash_messages.h"
#include "protocol/tree_job_messages.h"
#include "protocol/tree_wait_messages.h"

namespace ridge {
namespace {

template <typename... Requests>
constexpr std::array<MethodId, sizeof...(Requests)> list_methods() {
  return {Requests::kMethod...};
}

// PollTreeJobRequest can only stop a job.
constexpr auto kReadOnlyMethods = list_methods<
    GetMapRequest, GetClusterStatusRequest, FindLeaderRequest, GetShardStatusRequest, WaitForShardRequest,
    CountExposedFilesRequest, ListMaintenanceRequest, TakeTokensRequest, ReportLoadRequest, GetLoadRequest,
    GetSpaceActivityRequest, GetTargetLoadRequest, KeepAliveRequest, CloseSessionRequest, ReportCloseRequest,
    AbandonMutationsRequest, GetMinimumIssueTimeRequest, GetIncarnationRequest, PollRecallsRequest,
    RenewLeasesRequest, WaitForInvalidationRequest, LookupRequest, GetInodeRequest, ReadDirectoryRequest,
    GetPartitionTimesRequest, GetXattrRequest, ListXattrsRequest, GetLayoutRequest, ReadBlobRequest,
    WaitForFileRequest, ListUnprotectedFilesRequest, ListMovedInodesRequest, ListDamagedFilesRequest,
    ListFailedSavesRequest, GetQuotaRequest, GetOwnerQuotaRequest, GetSpaceLimitsRequest, ListTrashRequest,
    GetTrashRetentionRequest, GetTreeTotalsRequest, GetLifecycleRulesRequest, PollTreeJobRequest>();

bool is_direct_read_only_request(MethodId method, const ReceivedMessage& message) {
  if (method != StartTreeJobRequest::kMethod) return std::ranges::count(kReadOnlyMethods, method) > 0;
  const auto request = decode_message<StartTreeJobRequest>(message);
  return request && request->kind == TreeJobKind::kMeasure;
}

}  // namespace

bool is_read_only_request(MethodId method, const ReceivedMessage& message) {
  if (method != RelayRequest::kMethod) return is_direct_read_only_request(method, message);
  const auto request = decode_message<RelayRequest>(message);
  return request && is_direct_read_only_request(request->method, request->message.unwrap_message());
}

}  // namespace ridge
