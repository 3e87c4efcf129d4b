#include "client/oversized_put.h"

#include "client/layout_conflicts.h"
#include "client/open_file_handle.h"
#include "client/save_check.h"
#include "protocol/replacement_messages.h"

namespace ridge {
namespace {

bool should_upload_again(ErrorCode code) {
  return code == ErrorCode::kStaleHandle || code == ErrorCode::kConflict;
}

Task<Status> copy_source(OpenFile& file, const FileSource& source) {
  for (uint64_t offset = 0; offset < source.size; offset += kChunkSize) {
    RIDGE_CO_ASSIGN(const ByteChain data,
                    co_await source.read_range({offset, std::min(offset + kChunkSize, source.size)}));
    const RangeList ranges = source.is_sparse ? fill_gaps(find_nonzero_ranges(data), kAllocationBlockSize)
                                              : RangeList{{0, data.size()}};
    for (const ByteRange range : ranges)
      RIDGE_CO_TRY(co_await file.write(offset + range.begin, data.slice(range.begin, range.size())));
    // A long hole would otherwise keep the event loop from its timers.
    if (data.empty() && offset % kGiB == 0) co_await yield_now();
  }
  RIDGE_CO_TRY(co_await file.truncate(source.size));
  co_return co_await file.sync();
}

Task<Result<OpenFile>> create_staging_file(ClientContext& context, const Credentials& credentials,
                                           InodeId inode_id) {
  CreateStagingFileRequest request{{credentials}, inode_id};
  ShardCaller::PendingOpen pending_open = context.caller.begin_open(get_shard_id(inode_id));
  RIDGE_CO_ASSIGN(InodeReply reply, co_await context.caller.send_mutation(get_shard_id(inode_id), request,
                                                                          /*is_fenced=*/true, &pending_open));
  if (!reply.layout) co_return Error{ErrorCode::kProtocol, "the staging file has no layout"};
  context.caller.add_open_reference(reply.attributes.inode_id);
  context.caller.record_capabilities(reply);
  co_return OpenFile(
      std::make_unique<OpenFile::Handle>(context, credentials, kStagingOpenOptions.access, std::move(reply)));
}

Task<Result<Attributes>> replace_contents(ClientContext& context, ReplaceContentsRequest request,
                                          const FileSource& source) {
  const Credentials credentials = request.header.credentials;
  RIDGE_CO_ASSIGN(OpenFile file, co_await create_staging_file(context, credentials, request.inode_id));
  RIDGE_CO_TRY(co_await copy_source(file, source));
  request.staging_inode_id = file.get_inode_id();
  Status status = co_await wait_until_upload_is_readable(context, credentials, file.get_inode_id());
  if (status.has_error_code(ErrorCode::kDataUnavailable))
    status = Error{ErrorCode::kConflict, status.error().message};
  Result<ReplaceContentsReply> reply = ReplaceContentsReply();
  if (status)
    reply = co_await context.caller.send_mutation(get_shard_id(request.inode_id), request);
  else
    reply = status.error();
  // The next attempt needs the quota before the shard learns of the close.
  if (!reply && should_upload_again(reply.error().code)) std::ignore = co_await file.truncate(0);
  RIDGE_CO_TRY(reply);
  if (reply->needs_resync) RIDGE_CO_TRY(co_await context.resync_file(credentials, request.inode_id));
  co_return reply->attributes;
}

}  // namespace

Task<Result<std::optional<Attributes>>> overwrite_with_oversized_source(ClientContext& context,
                                                                        const Credentials& credentials,
                                                                        const Link& link,
                                                                        const FileSource& source,
                                                                        const PutOptions& options) {
  if (options.create_mode != CreateMode::kOpenExisting) co_return std::optional<Attributes>();
  std::optional<FileLayout> previous_layout;
  LayoutConflictCounter layout_conflicts;
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<InodeReply> reply =
        co_await context.names.lookup(credentials, link.directory_id, link.name, {.access = kWriteAccess});
    if (reply.has_error_code(ErrorCode::kNotFound)) co_return std::optional<Attributes>();
    RIDGE_CO_TRY(reply);
    RIDGE_CO_TRY(require_regular_file(reply->attributes));
    if (previous_layout && reply->layout && have_mirrors_changed(*previous_layout, *reply->layout)) {
      RIDGE_CO_TRY(layout_conflicts.count_conflict());
      --attempt_count;
    }
    previous_layout = reply->layout;
    const Result<Attributes> attributes =
        co_await replace_contents(context,
                                  {.header = {credentials},
                                   .inode_id = reply->attributes.inode_id,
                                   .required_link = link,
                                   .modification_time = options.modification_time},
                                  source);
    if (attributes) co_return std::optional(*attributes);
    const ErrorCode code = attributes.error().code;
    if (attempt_count == kMaxCommitAttemptCount || !should_upload_again(code)) co_return attributes.error();
  }
}

Task<Result<Attributes>> put_oversized_file(Client& client, const Credentials& credentials, const Link& link,
                                            const FileSource& source, PutOptions options) {
  {
    RIDGE_CO_ASSIGN(OpenFile file, co_await client.create_unnamed_file(credentials, link, options));
    RIDGE_CO_TRY(co_await copy_source(file, source));
    if (options.create_mode != CreateMode::kOpenExisting) co_return co_await file.publish();
    Result<Attributes> attributes = co_await file.publish(CreateMode::kExclusive);
    if (!attributes.has_error_code(ErrorCode::kAlreadyExists)) co_return attributes;
  }
  // Another client has created the file, which must keep its inode.
  co_return co_await client.put_file(credentials, link, source, options);
}

}  // namespace ridge
