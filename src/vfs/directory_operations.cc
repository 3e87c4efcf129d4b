#include <algorithm>

#include "base/simulation_hooks.h"
#include "vfs/operations.h"

namespace ridge {
namespace {

// Offsets 0 and 1 are "." and "..". Any other is a DirectoryCursor plus this value.
constexpr off_t kFirstEntryOffset = 2;
// From this offset on, the excess is an index into DirectoryHandle::colliding_entries.
constexpr off_t kFirstCollisionOffset = static_cast<off_t>(kEndCursor) + kFirstEntryOffset + 1;

// Packs directory entries for the kernel.
class EntryBuffer {
 public:
  EntryBuffer(KernelChannel& channel, size_t capacity) : channel_(channel), bytes_(capacity) {}

  // Returns false if the entry does not fit.
  bool add_entry(const std::string& name, InodeId inode_id, FileType type, off_t next_offset) {
    const size_t free_size = bytes_.size() - size_;
    const size_t entry_size = channel_.encode_directory_entry({bytes_.data() + size_, free_size}, name,
                                                              inode_id, type, next_offset);
    if (entry_size <= free_size) size_ += entry_size;
    return entry_size <= free_size;
  }

  std::string_view get_bytes() const { return {bytes_.data(), size_}; }

 private:
  KernelChannel& channel_;
  Buffer bytes_;
  size_t size_ = 0;
};

// Returns the entries from `cursor` on. The result is empty only at the end of the directory.
Task<Result<std::span<const DirectoryEntry>>> read_entries(NamespaceClient& names, DirectoryHandle& handle,
                                                           DirectoryCursor cursor) {
  while (cursor < kEndCursor) {
    if (!handle.page || cursor < handle.page_cursor || cursor >= handle.page->next_cursor) {
      RIDGE_CO_ASSIGN(handle.page,
                      co_await names.read_directory(handle.credentials, handle.inode_id, cursor, false));
      handle.page_cursor = cursor;
    }
    const std::vector<DirectoryEntry>& entries = handle.page->entries;
    const auto first = std::ranges::upper_bound(entries, cursor, {}, &DirectoryEntry::next_cursor);
    if (first != entries.end()) co_return std::span<const DirectoryEntry>(first, entries.end());
    cursor = handle.page->next_cursor;
  }
  co_return std::span<const DirectoryEntry>();
}

// The same for an offset of the kernel.
Task<Result<std::span<const DirectoryEntry>>> read_entries_at(NamespaceClient& names, DirectoryHandle& handle,
                                                              off_t offset) {
  if (offset < kFirstCollisionOffset)
    co_return co_await read_entries(names, handle, std::max(offset, kFirstEntryOffset) - kFirstEntryOffset);
  const auto index = static_cast<size_t>(offset - kFirstCollisionOffset);
  if (index >= handle.colliding_entries.size()) co_return std::span<const DirectoryEntry>();
  const DirectoryEntry last = handle.colliding_entries[index];
  RIDGE_CO_ASSIGN(const auto entries, co_await read_entries(names, handle, last.next_cursor - 1));
  const auto first = std::ranges::partition_point(entries, [&last](const DirectoryEntry& entry) {
    return entry.next_cursor == last.next_cursor && entry.name <= last.name;
  });
  if (first != entries.end()) co_return std::span(first, entries.end());
  co_return co_await read_entries(names, handle, last.next_cursor);
}

// Returns the offset that follows the first of `entries`.
off_t assign_next_offset(DirectoryHandle& handle, std::span<const DirectoryEntry> entries) {
  const DirectoryEntry& entry = entries.front();
  if (entries.size() == 1 || entries[1].next_cursor != entry.next_cursor)
    return static_cast<off_t>(entry.next_cursor) + kFirstEntryOffset;
  const auto [index, is_new] =
      handle.colliding_entry_indexes.try_emplace(entry.name, handle.colliding_entries.size());
  if (is_new) handle.colliding_entries.push_back(entry);
  return kFirstCollisionOffset + static_cast<off_t>(index->second);
}

Task<Status> handle_opendir(Request& request, InodeId inode_id, FileInfo file) {
  request.mark_as_repeatable();
  MountContext& context = request.get_context();
  const NodeId node_id = request.get_node_id();
  // ESTALE repeats the lookup. A path such as "." leads to the same node again, and must still be opened.
  const NodeId* refused_node_id = context.refused_node_ids.find(request.get_thread_id());
  if ((refused_node_id == nullptr || *refused_node_id != node_id) &&
      context.directory_nodes.pin_replacement(node_id)) {
    context.refused_node_ids.insert(request.get_thread_id(), node_id);
    co_return make_error(ErrorCode::kStaleHandle, "directory {} has a newer node than {}", inode_id, node_id);
  }
  context.directory_nodes.add_opens(node_id, 1);
  absl::Cleanup remove_open = [&] { context.directory_nodes.add_opens(node_id, -1); };
  Credentials credentials = request.get_credentials();
  Result<InodeReply> reply;
  uint64_t change_count = context.owners.get_change_count();
  if (auto attributes = context.walks.take_opened_directory({request.get_thread_id(), node_id})) {
    reply = InodeReply{.attributes = std::move(*attributes)};
    change_count = context.owners.get_lookup_change_count(request.get_thread_id());
  } else {
    reply = co_await request.get_namespace().get_inode(credentials, inode_id, {.access = kReadAccess});
  }
  // The kernel has checked the mode. The listing is empty.
  if (reply.has_error_code(ErrorCode::kStaleHandle)) {
    if (const auto removed = co_await find_removed_directory(request, /*has_path=*/true))
      reply = InodeReply{.attributes = *removed};
  }
  RIDGE_CO_TRY(reply);
  OwnerWatcher::Watch owner_watch =
      co_await context.owners.watch_directory(node_id, reply->attributes, change_count);
  credentials.is_prechecked = true;
  auto& directories = request.get_context().directories;
  file.handle_id = directories.add(std::make_shared<DirectoryHandle>(
      std::move(credentials), inode_id, reply->attributes.parent_id, std::move(owner_watch)));
  if (request.reply(&KernelChannel::send_opened_file, file)) {
    std::move(remove_open).Cancel();
    context.thread_lookups.clear_lookups(request.get_thread_id());
  } else {
    directories.remove(file.handle_id);
  }
  co_return {};
}

Task<Status> handle_readdir(Request& request, uint64_t handle_id, size_t capacity, off_t offset) {
  request.mark_as_repeatable();
  const std::shared_ptr<DirectoryHandle> handle = request.get_context().directories.get(handle_id);
  LookupPrefetcher& prefetcher = request.get_context().prefetcher;
  // rewinddir(3) must see the present contents.
  if (offset == 0) {
    handle->page.reset();
    prefetcher.forget_directory(handle->inode_id);
  }
  RIDGE_CO_ASSIGN(auto entries, co_await read_entries_at(request.get_namespace(), *handle, offset));

  EntryBuffer buffer(request.get_context().channel, capacity);
  if (offset < 1) buffer.add_entry(".", handle->inode_id, FileType::kDirectory, 1);
  if (offset < 2) buffer.add_entry("..", handle->parent_id, FileType::kDirectory, kFirstEntryOffset);
  for (; !entries.empty(); entries = entries.subspan(1)) {
    const DirectoryEntry& entry = entries.front();
    if (!buffer.add_entry(entry.name, entry.inode_id, entry.type, assign_next_offset(*handle, entries)))
      break;
    prefetcher.add_entry(handle->inode_id, entry);
  }
  request.reply(&KernelChannel::send_bytes, buffer.get_bytes());
  co_return {};
}

// Each change of a name is durable when it returns.
Task<Status> handle_fsyncdir(Request& /*request*/) { co_return {}; }

Task<Status> handle_releasedir(Request& request, uint64_t handle_id) {
  request.get_context().directories.remove(handle_id);
  request.get_context().directory_nodes.add_opens(request.get_node_id(), -1);
  co_return {};
}

}  // namespace

Task<std::optional<Attributes>> find_removed_directory(const Request& request, bool has_path) {
  MountContext& context = request.get_context();
  const Attributes* recorded = context.directory_nodes.find_attributes(request.get_node_id());
  if (recorded == nullptr || request.has_replied() || RIDGE_IS_BUG_PLANTED("removed-directory-gives-estale"))
    co_return std::nullopt;
  Attributes attributes = *recorded;
  attributes.link_count = 0;
  // The last lookup can be that of an earlier call, and Linux repeats no call on a descriptor.
  if (!context.thread_lookups.is_last_result(request.get_thread_id(), request.get_node_id()) ||
      request.is_retry() || co_await context.inspector.is_descriptor_call(request.get_thread_id()))
    co_return attributes;
  // An unknown call may have a descriptor. If it has a path instead, it takes effect at its lookup.
  if (!has_path && context.directory_nodes.is_open(request.get_node_id()) &&
      co_await context.inspector.is_call_unknown(request.get_thread_id()))
    co_return attributes;
  if (!request.has_replied()) context.thread_lookups.clear_lookups(request.get_thread_id());
  co_return std::nullopt;
}

void Dispatcher::start_opendir(const KernelRequest& request) {
  start_request(request, handle_opendir, to_inode_id(request.node_id), FileInfo());
}

void Dispatcher::start_readdir(const KernelRequest& request, uint64_t handle_id, size_t capacity,
                               off_t offset) {
  start_request(request, handle_readdir, handle_id, capacity, offset);
}

void Dispatcher::start_fsyncdir(const KernelRequest& request) { start_request(request, handle_fsyncdir); }

void Dispatcher::start_releasedir(const KernelRequest& request, uint64_t handle_id) {
  start_unchecked_request(request, handle_releasedir, handle_id);
}

}  // namespace ridge
