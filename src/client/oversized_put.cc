#include "client/oversized_put.h"

#include "protocol/replacement_messages.h"

namespace ridge {
namespace {

Task<Status> copy_source(OpenFile& file, const FileSource& source) {
  for (uint64_t offset = 0; offset < source.size; offset += kChunkSize) {
    RIDGE_CO_ASSIGN(ByteChain data,
                    co_await source.read_range({offset, std::min(offset + kChunkSize, source.size)}));
    const bool is_hole = data.empty();
    RIDGE_CO_TRY(co_await file.write(offset, std::move(data)));
    // A long hole would otherwise keep the event loop from its timers.
    if (is_hole && offset % kGiB == 0) co_await yield_now();
  }
  RIDGE_CO_TRY(co_await file.truncate(source.size));
  co_return co_await file.sync();
}

struct OversizedPut {
  Task<Result<Attributes>> create_file() {
    RIDGE_CO_ASSIGN(OpenFile file, co_await client.create_unnamed_file(credentials, link, options));
    RIDGE_CO_TRY(co_await copy_source(file, source));
    const bool should_replace = options.create_mode == CreateMode::kReplace;
    co_return co_await file.publish(should_replace ? CreateMode::kReplace : CreateMode::kExclusive);
  }

  Task<Result<Attributes>> replace_contents(InodeId inode_id) {
    RIDGE_CO_ASSIGN(OpenFile file, co_await client.create_staging_file(credentials, inode_id));
    RIDGE_CO_TRY(co_await copy_source(file, source));
    ReplaceContentsRequest request{
        {credentials}, inode_id, file.get_inode_id(), link, options.modification_time};
    RIDGE_CO_ASSIGN(const ReplaceContentsReply reply,
                    co_await context.caller.send_mutation(get_shard_id(inode_id), request));
    if (reply.sync_mode == SyncMode::kImmediate)
      RIDGE_CO_TRY(co_await context.resync_file(credentials, inode_id));
    co_return reply.attributes;
  }

  Task<Result<Attributes>> create_or_replace_contents() {
    const Result<InodeReply> reply =
        co_await context.names.lookup(credentials, link.directory_id, link.name, {.access = kWriteAccess});
    if (reply.has_error_code(ErrorCode::kNotFound)) co_return co_await create_file();
    RIDGE_CO_TRY(reply);
    RIDGE_CO_TRY(require_regular_file(reply->attributes));
    co_return co_await replace_contents(reply->attributes.inode_id);
  }

  Client& client;
  ClientContext& context;
  const Credentials& credentials;
  const Link& link;
  const FileSource& source;
  const PutOptions& options;
};

}  // namespace

Task<Result<Attributes>> put_oversized_file(Client& client, ClientContext& context,
                                            const Credentials& credentials, const Link& link,
                                            const FileSource& source, PutOptions options) {
  OversizedPut put{client, context, credentials, link, source, options};
  if (options.create_mode != CreateMode::kOpenExisting) co_return co_await put.create_file();
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Attributes> attributes = co_await put.create_or_replace_contents();
    const bool has_name_changed = attributes.has_error_code(ErrorCode::kAlreadyExists) ||
                                  attributes.has_error_code(ErrorCode::kStaleHandle);
    if (attempt_count == kMaxCommitAttemptCount ||
        !(has_name_changed || attributes.has_error_code(ErrorCode::kConflict)))
      co_return attributes;
  }
}

}  // namespace ridge
