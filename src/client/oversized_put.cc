#include "client/oversized_put.h"

#include <sys/stat.h>

#include "client/client_context.h"

namespace ridge {
namespace {

Error make_replacement_error(std::string_view lost_property) {
  return make_error(ErrorCode::kTooLarge,
                    "the contents are too large for one commit, and a new inode would lose the file's {}; "
                    "remove the file first, or open it and write in place",
                    lost_property);
}

// Fails unless a new file with the result has the same mirrors and parity as `layout`.
Result<Policy> derive_policy(const FileLayout& layout) {
  Policy policy{.data_mirror_count = 0, .sync_mode = layout.sync_mode};
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.is_nosync || mirror.is_preferred) return make_replacement_error("mirror flags");
    if (mirror.kind != MirrorKind::kData) continue;
    const Mirror* parity = find_parity_mirror(layout, mirror.id);
    const Geometry geometry = parity == nullptr ? Geometry() : parity->geometry;
    if (++policy.data_mirror_count > 1 && geometry != policy.geometry)
      return make_replacement_error("mixed parity");
    policy.geometry = geometry;
  }
  return policy;
}

Task<Status> copy_inode_metadata(NamespaceClient& names, const Credentials& credentials,
                                 const Attributes& source, InodeId destination_id) {
  RIDGE_CO_ASSIGN(const std::vector<std::string> xattr_names,
                  co_await names.list_xattrs(credentials, source.inode_id));
  for (const std::string& name : xattr_names) {
    RIDGE_CO_ASSIGN(std::string value, co_await names.get_xattr(credentials, source.inode_id, name));
    RIDGE_CO_TRY(co_await names.set_xattr(credentials, destination_id, name, std::move(value)));
  }
  const Result<InodeReply> reply = co_await names.set_attributes(
      credentials, destination_id,
      {.mode = source.mode & ACCESSPERMS, .user_id = source.user_id, .group_id = source.group_id});
  if (reply.has_error_code(ErrorCode::kNotPermitted)) co_return make_replacement_error("owner or group");
  RIDGE_CO_TRY(reply);
  co_return {};
}

Task<Result<Attributes>> copy_and_publish(OpenFile& file, const FileSource& source, bool replaces_contents) {
  for (uint64_t offset = 0; offset < source.size; offset += kChunkSize) {
    RIDGE_CO_ASSIGN(ByteChain data,
                    co_await source.read_range({offset, std::min(offset + kChunkSize, source.size)}));
    const bool is_hole = data.empty();
    RIDGE_CO_TRY(co_await file.write(offset, std::move(data)));
    // A long hole would otherwise keep the event loop from its timers.
    if (is_hole && offset % kGiB == 0) co_await yield_now();
  }
  RIDGE_CO_TRY(co_await file.truncate(source.size));
  // A shard learns of a close within three keep-alives.
  const TimePoint deadline = get_time() + 5 * kKeepAliveInterval;
  while (true) {
    Result<Attributes> attributes = co_await file.publish({}, /*should_keep_open_file=*/replaces_contents);
    if (!attributes.has_error_code(ErrorCode::kTooLarge) || get_time() >= deadline) co_return attributes;
    co_await sleep_for(kKeepAliveInterval / 3);
  }
}

}  // namespace

Task<Result<Attributes>> put_oversized_file(Client& client, const Credentials& credentials, const Link& link,
                                            const FileSource& source, PutOptions options) {
  NamespaceClient& names = client.get_namespace();
  std::optional<Attributes> existing;
  if (options.create_mode == CreateMode::kOpenExisting) {
    const Result<InodeReply> reply =
        co_await names.lookup(credentials, link.directory_id, link.name, {.access = kWriteAccess});
    if (!reply.has_error_code(ErrorCode::kNotFound)) {
      RIDGE_CO_TRY(reply);
      RIDGE_CO_TRY(require_regular_file(reply->attributes));
      if (!reply->layout) co_return Error{ErrorCode::kProtocol, "the reply to an open has no layout"};
      if (reply->attributes.link_count > 1) co_return make_replacement_error("other hard links");
      RIDGE_CO_ASSIGN(options.policy, derive_policy(*reply->layout));
      options.mode = S_IRUSR | S_IWUSR;
      existing = reply->attributes;
    }
  }
  RIDGE_CO_ASSIGN(OpenFile file, co_await client.create_unnamed_file(credentials, link, options));
  if (existing)
    RIDGE_CO_TRY(co_await copy_inode_metadata(names, credentials, *existing, file.get_inode_id()));
  co_return co_await copy_and_publish(file, source, options.create_mode == CreateMode::kOpenExisting);
}

}  // namespace ridge
