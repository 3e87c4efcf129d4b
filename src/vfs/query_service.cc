#include "vfs/query_service.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "admin/cluster_view.h"
#include "admin/tree_wait.h"
#include "admin/usage.h"
#include "vfs/fence_query.h"

namespace ridge {
namespace {

// Leaves room in an extended attribute for one more path.
constexpr size_t kMaxWaitReportBytes = kMaxXattrValueSize / 2;

template <typename Value>
std::string encode_reply(Result<Value> result) {
  return encode(result ? QueryReply<Value>{.value = std::move(*result)}
                       : QueryReply<Value>{.error = result.error()});
}

Task<Result<MountFences>> list_valid_fences(ShardCaller& caller, uint32_t user_id, InodeId inode_id) {
  RIDGE_CO_TRY(co_await caller.check_fences(user_id, inode_id));
  co_return MountFences{caller.get_lock_fences().list_fences(user_id, inode_id)};
}

}  // namespace

Status QueryService::check_channel_inode(InodeId inode_id) const {
  if (inode_id == kRootInode && channels_ != nullptr) return {};
  return make_error(ErrorCode::kNotPermitted, "inode {} is not the root directory of the store", inode_id);
}

std::string QueryService::open_channel(InodeId inode_id, uint32_t user_id, pid_t thread_id) {
  const Status status = check_channel_inode(inode_id);
  return encode_reply<CommandChannel>(status ? channels_->open_channel(user_id, thread_id) : status.error());
}

Status QueryService::allow_changes(InodeId inode_id, uint32_t user_id, const std::string& socket_name) {
  RIDGE_TRY(check_channel_inode(inode_id));
  return channels_->allow_changes(user_id, socket_name);
}

Task<Status> QueryService::answer_query(Credentials credentials, InodeId inode_id, std::string name,
                                        std::string& reply) {
  absl::string_view argument = name;
  uint32_t timeout_ms = 0;
  if (name == kLayoutQuery) {
    reply = encode_reply(co_await describe_layout(credentials, inode_id));
  } else if (name == kQuotaQuery) {
    reply = encode_reply(co_await get_tree_report(client_.get_connection(), credentials, inode_id));
  } else if (name == kLocationQuery) {
    reply = encode_reply(co_await locate_directory(inode_id));
  } else if (name == kFenceQuery) {
    reply =
        encode_reply(co_await list_valid_fences(client_.get_shard_caller(), credentials.user_id, inode_id));
  } else if (name == kProbeQuery) {
    reply = encode_reply(co_await probe_servers());
  } else if (absl::ConsumePrefix(&argument, kWaitQueryPrefix) && absl::SimpleAtoi(argument, &timeout_ms)) {
    reply = encode_reply(co_await wait_for_resync(credentials, inode_id, get_time() + timeout_ms * 1ms));
  } else {
    co_return make_error(ErrorCode::kNoAttribute, "there is no query {}", quote_name(name));
  }
  co_return {};
}

// A shard gives any layout to a mount's key, so this makes the check that it makes for a user key.
Task<Result<std::shared_ptr<FileAdmin>>> QueryService::authorize_reader(const Credentials& credentials,
                                                                        InodeId inode_id) {
  RIDGE_CO_TRY(co_await client_.get_namespace().get_inode(credentials, inode_id, {.access = kReadAccess}));
  if (admin_ == nullptr) admin_ = std::make_shared<FileAdmin>(client_.get_shard_caller(), Credentials());
  co_return admin_;
}

Task<Result<LayoutReport>> QueryService::describe_layout(const Credentials& credentials, InodeId inode_id) {
  RIDGE_CO_ASSIGN(const auto admin, co_await authorize_reader(credentials, inode_id));
  co_return co_await admin->describe_layout(inode_id);
}

Task<Result<WaitReport>> QueryService::wait_for_resync(Credentials credentials, InodeId inode_id,
                                                       TimePoint deadline) {
  RIDGE_CO_ASSIGN(const auto admin, co_await authorize_reader(credentials, inode_id));
  const Result<WaitOutcome> file_outcome = co_await admin->wait_for_resync(inode_id, deadline);
  WaitReport report;
  size_t report_bytes = 0;
  const auto add_file = [&](const std::string& path, const Result<WaitOutcome>& outcome) {
    WaitReport::File file{path.substr(0, kMaxPathLength)};
    if (outcome)
      file.outcome = *outcome;
    else
      file.error = outcome.error();
    report_bytes += sizeof(uint32_t) + encode(file).size();
    if (report_bytes <= kMaxWaitReportBytes || (outcome && *outcome == WaitOutcome::kPending))
      report.unprotected_files.push_back(std::move(file));
    else
      ++report.omitted_file_count;
  };
  if (file_outcome.has_error_code(ErrorCode::kIsDirectory)) {
    credentials.is_prechecked = false;  // The kernel has checked only the directory itself.
    RIDGE_CO_TRY(co_await wait_for_tree(client_.get_namespace(), client_.get_connection(), *admin,
                                        {inode_id, std::move(credentials), probed_map_, deadline, add_file}));
  } else {
    RIDGE_CO_TRY(file_outcome);
    if (*file_outcome != WaitOutcome::kProtected) add_file("", file_outcome);
  }
  co_return report;
}

Task<Result<DirectoryLocation>> QueryService::locate_directory(InodeId inode_id) {
  DirectoryLocation location{.cluster_id = client_.get_connection().get_map()->cluster_id};
  if (client_.get_role() >= GetLinksRequest::kMinimumRole) {
    RIDGE_CO_ASSIGN(location.store_path, co_await client_.get_namespace().get_path(inode_id));
  }
  co_return location;
}

Task<Result<uint64_t>> QueryService::probe_servers() {
  const Semaphore::Permit permit = co_await probe_mutex_.acquire();
  RIDGE_CO_ASSIGN(ClusterView view,
                  co_await fetch_cluster_view(client_.get_connection(), ProbeMode::kSkipStraggler));
  if (!has_same_readable_blobs(*probed_map_, view.map)) ++change_count_;
  probed_map_ = std::make_shared<ClusterMap>(std::move(view.map));
  admin_.reset();
  co_return change_count_;
}

}  // namespace ridge
