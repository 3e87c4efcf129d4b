#include "client/client_context.h"

#include <spdlog/spdlog.h>

namespace ridge {
namespace {

// True for the errors of a resync whose source, destination or worker may be restarting.
bool is_server_outage(ErrorCode code) {
  return code == ErrorCode::kDataUnavailable || code == ErrorCode::kUnreachable ||
         code == ErrorCode::kTimeout || code == ErrorCode::kRefused;
}

Task<Status> run_resync(ClientContext& context, ResyncFileRequest request) {
  const InodeId inode_id = request.inode_id;
  Backoff backoff(50ms, 1s);
  TimePoint deadline = get_time() + kStoreRetryPeriod;
  while (true) {
    const auto reply = co_await context.caller.call_read(get_shard_id(inode_id), request);
    // A file that was deleted meanwhile has no mirror left to update.
    if (reply.has_error_code(ErrorCode::kStaleHandle)) co_return {};
    if (reply.has_error_code(ErrorCode::kDataUnavailable)) {
      // Bytes that were lost earlier fail each resync, also if every mirror has the new ones.
      const Result<GetLayoutReply> current =
          co_await context.fetch_layout(request.header.credentials, inode_id);
      if (current && current->layout->chunk_counts.lost > 0 && !has_stale_mirror(*current->layout))
        co_return {};
    }
    if (!reply && is_server_outage(reply.error().code) && get_time() < deadline) {
      co_await backoff.wait();
      continue;
    }
    if (!reply) co_return report_immediate_sync_error(inode_id, reply.error());
    if (!reply->next_chunk_index) co_return {};
    if (*reply->next_chunk_index > request.first_chunk_index) deadline = get_time() + kStoreRetryPeriod;
    request.first_chunk_index = *reply->next_chunk_index;
  }
}

}  // namespace

Error convert_refusal(Error error) {
  if (error.code == ErrorCode::kRefused) error.code = ErrorCode::kUnreachable;
  return error;
}

Error report_immediate_sync_error(InodeId inode_id, Error cause) {
  Error error =
      add_context(convert_refusal(std::move(cause)), "the data is saved, but its immediate sync failed");
  spdlog::error("inode {}: {}", inode_id, error.message);
  return error;
}

Task<Result<GetLayoutReply>> ClientContext::fetch_layout(const Credentials& credentials, InodeId inode_id) {
  Result<GetLayoutReply> reply = co_await caller.call_read(
      get_shard_id(inode_id), GetLayoutRequest{.header = {credentials}, .inode_id = inode_id});
  if (reply && !reply->layout) co_return Error{ErrorCode::kProtocol, "the reply has no layout"};
  co_return reply;
}

Task<Status> ClientContext::resync_file(const Credentials& credentials, InodeId inode_id,
                                        Generation lost_base_generation) {
  return run_resync(
      *this, {.header = {credentials}, .inode_id = inode_id, .lost_base_generation = lost_base_generation});
}

Status require_regular_file(const Attributes& attributes) {
  switch (attributes.type) {
    case FileType::kRegular:
      return {};
    case FileType::kDirectory:
      return Error{ErrorCode::kIsDirectory, "is a directory"};
    case FileType::kSymlink:
      return Error{ErrorCode::kSymlinkLoop, "is a symbolic link"};
    default:
      return Error{ErrorCode::kInvalidArgument, "is not a regular file"};
  }
}

}  // namespace ridge
