// rename(2) looks up the old name and then the new one. If both give one node, the kernel reports success and
// sends no request, although another client may have made that rename in between.

#include "fuse/caller_memory.h"
#include "fuse/operations.h"
#include "fuse/system_call.h"

namespace ridge {
namespace {

// Returns the other names under which the request's caller may just have found the inode.
std::vector<Link> list_possible_sources(const Request& request, const Link& link,
                                        const Result<InodeReply>& reply) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_thread_id();
  const auto inode_id = reply ? std::optional(reply->attributes.inode_id) : std::nullopt;
  if (thread_id == 0) {
    context.anonymous_lookups.match_retries(link, inode_id);
    return reply ? context.anonymous_lookups.list_earlier_links(link, reply->attributes)
                 : std::vector<Link>();
  }
  RecentLookups lookups;
  if (const RecentLookups* recent = context.recent_lookups.find(thread_id)) {
    // The kernel repeats a lookup that has invalidated a cached name.
    lookups.previous = recent->last.link == link ? recent->previous : recent->last;
  }
  lookups.last = {link, inode_id};
  context.recent_lookups.insert(thread_id, lookups);
  if (!reply || lookups.previous.inode_id != lookups.last.inode_id) return {};
  return {lookups.previous.link};
}

Task<std::optional<Link>> find_removed_link(const Request& request, std::vector<Link> links,
                                            const Attributes& attributes) {
  for (const Link& link : links) {
    if (attributes.type == FileType::kDirectory || attributes.link_count <= 1) co_return link;
    const Result<InodeReply> entry =
        co_await request.get_namespace().lookup_entry({.is_prechecked = true}, link.directory_id, link.name);
    if (!entry || entry->attributes.inode_id != attributes.inode_id) co_return link;
  }
  co_return std::nullopt;
}

}  // namespace

Task<Result<bool>> check_concurrent_rename(const Request& request, const Link& link,
                                           const Result<InodeReply>& reply) {
  MountContext& context = request.get_context();
  const pid_t thread_id = request.get_thread_id();
  std::vector<Link> source_links = list_possible_sources(request, link, reply);
  if (!reply) co_return false;
  const Attributes& attributes = reply->attributes;
  const std::optional<Link> old_link =
      co_await find_removed_link(request, std::move(source_links), attributes);
  if (old_link && thread_id != 0) {
    // With `default_permissions`, no other call makes two lookups without a getattr in between. After this
    // error the kernel sends the rename, and the shard decides it.
    if (context.has_default_permissions ||
        co_await is_rename_target_lookup(thread_id, old_link->name, link.name, context.notification_threads))
      co_return Error{ErrorCode::kNotFound, "another client has moved the source of the rename"};
    // None of these calls is a rename.
    if (co_await is_lookup_retried(thread_id)) co_return false;
    // A rename opens nothing, so it can also take an alias of a special file.
    if (attributes.type != FileType::kDirectory && co_await is_rename_call(thread_id)) co_return true;
  }
  if (old_link) {
    if (attributes.type == FileType::kRegular || attributes.type == FileType::kSymlink) {
      if (thread_id == 0) context.anonymous_lookups.record_alias(attributes.inode_id, link);
      co_return true;
    }
    context.recent_lookups.erase(thread_id);
    // An alias of a FIFO or socket would be another channel. Any call repeats its lookups once after ESTALE.
    const bool is_special_file = attributes.type != FileType::kDirectory;
    if (thread_id == 0 && is_special_file && context.has_default_permissions)
      context.anonymous_lookups.record_refusal(link.directory_id, attributes.inode_id);
    else if (thread_id == 0)
      context.anonymous_lookups.erase_lookups(attributes.inode_id);
    if (is_special_file)
      co_return Error{ErrorCode::kStaleHandle, "another client has moved the file since its last lookup"};
    context.directory_nodes.detach_node(attributes.inode_id, request.get_node_id());
  }
  if (thread_id != 0) co_return false;
  const bool is_atomic = attributes.type != FileType::kDirectory &&
                         get_shard_id(attributes.inode_id) ==
                             request.get_namespace().get_name_shard(link.directory_id, link.name);
  context.anonymous_lookups.record_lookup(request.get_node_id(), link, attributes, is_atomic);
  co_return false;
}

Task<Status> refuse_file_alias(const Request& request, InodeId inode_id) {
  MountContext& context = request.get_context();
  context.recent_lookups.erase(request.get_thread_id());
  if (!context.directory_nodes.is_file_alias(request.get_node_id())) {
    if (request.get_thread_id() == 0) context.anonymous_lookups.end_retry(inode_id);
    co_return {};
  }
  co_await context.anonymous_lookups.wait_for_expiry(inode_id);
  if (request.get_thread_id() == 0) context.anonymous_lookups.begin_retry(inode_id);
  co_return make_error(ErrorCode::kStaleHandle, "node {} is an alias of inode {}", request.get_node_id(),
                       inode_id);
}

}  // namespace ridge
