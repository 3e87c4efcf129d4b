#pragma once

// The functions that the handlers of several files share.

#include "vfs/dispatcher.h"

namespace ridge {

inline EntryReply make_directory_reply(const Attributes& attributes, NodeId node_id) {
  // Before Linux 6.9 the kernel makes file handles, and the next mount uses `node_id` for another directory.
  return {attributes, node_id, static_cast<uint32_t>(absl::HashOf(attributes.inode_id))};
}

enum class ForcedReplyKind : uint8_t { kAttributeChange, kTruncation, kLink };
// Replies with `attributes` of a regular file, which were read during `scope`, or with newer ones.
// `requested_size` is that of a truncation.
Task<> reply_with_forced_size(Request& request, ForcedSizeTracker::Scope& scope, ForcedReplyKind kind,
                              Attributes attributes, uint64_t requested_size = 0);

// For a request whose inode no longer exists. Returns nullopt if that is no directory, or if the caller has
// just looked it up and should get ESTALE, because another directory may have its name. Otherwise a removed
// directory stays usable, as a working directory does on a local file system. Pass `has_path` if no call on
// a descriptor sends the request.
Task<std::optional<Attributes>> find_removed_directory(const Request& request, bool has_path = false);

// Returns the caller's open(2), if a lookup that finds a regular file should also open it. `known_call` may
// be null. A file that gets a lease is opened for reading without a request.
Task<std::optional<OpenCall>> find_opening_call(Request& request, const PathCall* known_call,
                                                bool expects_lease);
// NamespaceClient::lookup_entry() for such a `call`. `is_last_name` is that of WalkTracker::LookupPlan.
Task<Result<InodeReply>> look_up_for_open(Request& request, Link link, OpenCall call, bool is_last_name);
// For a getattr, which precedes the FUSE_OPEN. Returns the error if the caller's create of the inode has
// failed.
Status take_create_error(const Request& request);
// For a getattr. Returns the attributes with which the caller's present open(2) has opened the file.
Task<std::optional<Attributes>> find_opened_attributes(Request& request, InodeId inode_id);
// For a getattr that would repeat the attributes of an earlier reply about a file. Returns false if the
// kernel could apply them over those of a newer reply.
bool try_repeat_attributes(MountContext& context, const Attributes& attributes);
// Handles a FUSE_MKNOD that an open may follow. `flags` are as in PendingCreates::Create.
Task<Status> create_before_open(Request& request, Link link, mode_t mode, std::optional<int> flags);
// Call it for each change of the contents through `file`.
Task<Status> clear_set_id_bits(Request& request, OpenFile& file);
// For a truncation to zero without a handle. Returns nullopt unless it belongs to an open with O_TRUNC.
Task<Result<std::optional<Attributes>>> truncate_opened_file(Request& request, InodeId inode_id);
// Call it for a request that shows that the handle's open(2) has returned.
void record_handle_use(MountContext& context, const FileHandle& handle, uint64_t handle_id);
std::shared_ptr<FileHandle> unregister_file(MountContext& context, uint64_t handle_id);

// Returns when the earlier writes and mapped stores into all files are saved or discarded.
Task<> save_all_changes(MountContext& context);
// Runs `save`, and releases the POSIX locks that `owner_id` has on the file, as each close(2) does.
Task<Status> close_descriptor(Request& request, FileHandle& handle, uint64_t handle_id, uint64_t owner_id,
                              Task<Status> save);
// Releases the locks that belong to the open file description: those of flock(2) and F_OFD_SETLK.
Task<> release_handle_locks(MountContext& context, FileHandle& handle, uint64_t handle_id);

}  // namespace ridge
