#include "vfs/query_service.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "admin/cluster_view.h"
#include "admin/moved_files.h"
#include "admin/usage.h"

namespace ridge {
namespace {

// Allows for the time between a command's reading of its clock and the arrival of its query.
constexpr Duration kMaxQueryDelay = 2s;

template <typename Value>
std::string encode_reply(Result<Value> result) {
  return encode(result ? QueryReply<Value>{.value = std::move(*result)}
                       : QueryReply<Value>{.error = result.error()});
}

}  // namespace

Task<Status> QueryService::answer_query(Credentials credentials, InodeId inode_id, std::string name,
                                        std::string& reply) {
  absl::string_view argument = name;
  uint32_t timeout_ms = 0;
  uint32_t walk_time_ms = 0;
  if (name == kLayoutQuery) {
    reply = encode_reply(co_await describe_layout(credentials, inode_id));
  } else if (name == kQuotaQuery) {
    reply = encode_reply(co_await get_tree_report(client_.get_connection(), credentials, inode_id));
  } else if (name == kLocationQuery) {
    reply = encode_reply(co_await locate_directory(inode_id));
  } else if (name == kProbeQuery) {
    reply = encode_reply(co_await probe_servers());
  } else if (absl::ConsumePrefix(&argument, kWaitQueryPrefix) && absl::SimpleAtoi(argument, &timeout_ms)) {
    reply = encode_reply(co_await wait_for_resync(credentials, inode_id, timeout_ms * 1ms));
  } else if (absl::ConsumePrefix(&argument, kMovedFilesQueryPrefix) &&
             absl::SimpleAtoi(argument.substr(0, argument.find('.')), &walk_time_ms) &&
             absl::SimpleAtoi(argument.substr(argument.find('.') + 1), &timeout_ms)) {
    reply = encode_reply(
        co_await wait_for_moved_files(credentials, inode_id, walk_time_ms * 1ms, timeout_ms * 1ms));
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

Task<Result<WaitOutcome>> QueryService::wait_for_resync(const Credentials& credentials, InodeId inode_id,
                                                        Duration timeout) {
  RIDGE_CO_ASSIGN(const auto admin, co_await authorize_reader(credentials, inode_id));
  co_return co_await admin->wait_for_resync(inode_id, get_time() + timeout);
}

Task<Result<DirectoryLocation>> QueryService::locate_directory(InodeId inode_id) {
  DirectoryLocation location{.cluster_id = client_.get_connection().get_map()->cluster_id};
  if (client_.get_role() >= GetLinksRequest::kMinimumRole) {
    RIDGE_CO_ASSIGN(location.store_path, co_await client_.get_namespace().get_path(inode_id));
  }
  co_return location;
}

Task<Result<WaitOutcome>> QueryService::wait_for_moved_files(const Credentials& credentials, InodeId root_id,
                                                             Duration walk_time, Duration timeout) {
  const TimePoint query_time = get_time();
  NamespaceClient& names = client_.get_namespace();
  RIDGE_CO_ASSIGN(const InodeReply root, co_await names.get_inode(credentials, root_id));
  if (root.attributes.type != FileType::kDirectory) co_return WaitOutcome::kProtected;
  RIDGE_CO_ASSIGN(const std::vector<InodeId> inode_ids,
                  co_await list_moved_files(names, client_.get_connection(), credentials, {&root_id, 1},
                                            query_time - walk_time - kMaxQueryDelay));
  for (const InodeId inode_id : inode_ids) {
    Result<WaitOutcome> outcome =
        co_await wait_for_resync(credentials, inode_id, query_time + timeout - get_time());
    if (outcome ? *outcome != WaitOutcome::kProtected : !outcome.has_error_code(ErrorCode::kStaleHandle))
      co_return outcome;
  }
  co_return WaitOutcome::kProtected;
}

Task<Result<uint64_t>> QueryService::probe_servers() {
  const Semaphore::Permit permit = co_await probe_mutex_.acquire();
  RIDGE_CO_ASSIGN(ClusterView view,
                  co_await fetch_cluster_view(client_.get_connection(), ProbeMode::kSkipStraggler));
  if (!has_same_readable_blobs(probed_map_, view.map)) ++change_count_;
  probed_map_ = std::move(view.map);
  admin_.reset();
  co_return change_count_;
}

}  // namespace ridge
