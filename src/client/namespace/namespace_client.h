#pragma once

#include <absl/container/btree_set.h>

#include <string>
#include <tuple>
#include <vector>

#include "client/namespace/directory_cache.h"
#include "client/namespace/lease_cache.h"
#include "client/namespace/shard_caller.h"
#include "protocol/namespace_messages.h"
#include "protocol/partitioning.h"

namespace ridge {

// Operations on names and attributes, by inode number. Every result is linearizable, also from a lease.
// protocol/namespace_messages.h describes the options and errors; path_resolution.h works on paths. Names
// must not be "." or "..". Every call is safe to cancel, and a cancelled mutation may still take effect.
//
// A successful call with `should_keep_open` that returns a regular file takes a reference, which
// release_file() drops. The other arguments of a call are owned by its task.
class NamespaceClient {
 public:
  explicit NamespaceClient(ShardCaller& caller)
      : caller_(caller), router_(caller.get_connection().get_map()->get_shard_count()) {}

  // Disabled at first.
  LeaseCache& get_leases() { return leases_; }
  DirectoryCache& get_directories() { return directories_; }
  // From then on each read has OpenOptions::should_watch_owner.
  void enable_owner_watches() { should_watch_owners_ = true; }

  // One round trip for a file that was created in its directory, and two for a directory.
  Task<Result<InodeReply>> lookup(Credentials credentials, InodeId directory_id, std::string name,
                                  OpenOptions open = {});
  // At most one round trip: the reply may have `is_remote` set, and then only has the inode's id and type.
  Task<Result<InodeReply>> lookup_entry(Credentials credentials, InodeId directory_id, std::string name,
                                        OpenOptions open = {});
  // getattr, open, access (set `open.access`) and readlink (read `symlink_target`).
  Task<Result<InodeReply>> get_inode(Credentials credentials, InodeId inode_id, OpenOptions open = {});
  // setattr, truncate, open with O_TRUNC (set `open` and a size of zero) and setting a policy.
  Task<Result<InodeReply>> set_attributes(Credentials credentials, InodeId inode_id, AttributeChange change,
                                          OpenOptions open = {});
  // Sends nothing.
  void release_file(InodeId inode_id) { caller_.remove_open_reference(inode_id); }

  // Returns the shard whose grant `CreateRequest::contents` must use.
  ShardId get_name_shard(InodeId directory_id, std::string_view name) const {
    return router_.get_shard(directory_id, name);
  }
  // Creates or opens an inode of any type. Set `request.header.credentials`. With `contents`, kGrantClosed
  // also means that get_name_shard() has changed. If the reply then lacks `is_written`, the name is an
  // existing symbolic link, special file or file on another shard, and nothing was changed.
  Task<Result<InodeReply>> create(CreateRequest request);
  // Returns a value for CreateRequest::reserved_id. If there is none, the next create on that shard reserves
  // some.
  std::optional<InodeId> take_reserved_id(const Link& link);
  Task<Result<InodeReply>> make_directory(Credentials credentials, InodeId directory_id, std::string name,
                                          uint32_t mode);
  Task<Result<InodeReply>> make_symlink(Credentials credentials, InodeId directory_id, std::string name,
                                        std::string target);
  // Also names a file from CreateMode::kUnnamed.
  Task<Result<InodeReply>> link(Credentials credentials, InodeId inode_id, InodeId directory_id,
                                std::string name, bool should_replace = false);
  Task<Status> unlink(Credentials credentials, InodeId directory_id, std::string name);
  Task<Status> remove_directory(Credentials credentials, InodeId directory_id, std::string name);
  Task<Status> rename(Credentials credentials, Link source, Link destination,
                      RenameMode mode = RenameMode::kReplace);
  // The same three with the shard's reply. Set `request.header.credentials`.
  Task<Result<RemoveReply>> remove_entry(RemoveRequest request);
  Task<Result<RemoveReply>> rename_entry(RenameRequest request);

  // Returns the entries from `cursor` on, in no meaningful order. Only the last page can be empty. With
  // `should_include_attributes` every entry has them, and an entry that is removed meanwhile is omitted.
  Task<Result<DirectoryPage>> read_directory(Credentials credentials, InodeId directory_id,
                                             DirectoryCursor cursor, bool should_include_attributes,
                                             uint32_t entry_limit = 1024);
  // Returns one absolute path of the inode, or kNotFound if it has no name. Not for Role::kUser.
  Task<Result<std::string>> get_path(InodeId inode_id);

  Task<Result<std::string>> get_xattr(Credentials credentials, InodeId inode_id, std::string name);
  Task<Result<std::vector<std::string>>> list_xattrs(Credentials credentials, InodeId inode_id);
  // An empty `value` removes the attribute.
  Task<Status> set_xattr(Credentials credentials, InodeId inode_id, std::string name,
                         std::optional<std::string> value, XattrCondition condition = XattrCondition::kNone);

  // Takes, converts or releases a lock. A conflict is kWouldBlock unless `should_wait`; cancel the task to
  // interrupt the wait. Releasing sends nothing if the owner has no lock on the file, so call it on each
  // close. It returns kIo if a lock on the file is lost (lock_fences.h). A release then still takes effect.
  Task<Status> set_lock(Credentials credentials, InodeId inode_id, FileLock lock, bool should_wait = false);
  // Call it before the first set_lock(). The shards name the mount to its successor (lock_inheritance.h).
  void set_mount_identity(const MountIdentity& mount) { mount_ = mount; }
  // Sends an AnnounceCloseRequest. A failure only lets others see a conflict sooner.
  Task<> announce_close(InodeId inode_id, bool is_finished);
  // Returns once no other owner's lock conflicts with `lock`. It takes no lock.
  Task<Status> wait_for_lock(Credentials credentials, InodeId inode_id, FileLock lock);
  // Other clients' test_lock() then waits for this client's shared locks to end.
  void stop_lock_confirmations();
  // Returns a lock of another owner that conflicts with `lock`. If all of those are shared locks of other
  // clients, it waits until one of these clients has answered, or the locks have ended.
  Task<Result<std::optional<FileLock>>> test_lock(Credentials credentials, InodeId inode_id, FileLock lock);

  // Returns the totals and violations of all shards. Needs Role::kAdmin.
  Task<Result<CheckNamespaceReply>> check_namespace();
  Task<Result<EmptyReply>> relink_inode(const LostLink& lost_link, Link new_link);

 private:
  struct ReservedIds {
    uint64_t next_id = 0;
    uint64_t end_id = 0;
    bool should_refill = false;
    uint64_t idle_count = 0;  // The reservation ends with the session.
  };

  template <typename Request>
  Task<Result<typename Request::Reply>> mutate_name(Request& request);
  Task<Result<InodeReply>> open_remote_file(const CreateRequest& request, const Attributes& entry);
  Task<Result<DirectoryPage>> read_directory_page(ReadDirectoryRequest request);
  Task<Status> fill_attributes(const Credentials& credentials, InodeId directory_id, DirectoryPage& page);
  Task<Status> check_shard(ShardId shard_id, CheckNamespaceReply& totals);
  std::optional<InodeReply> open_leased_inode(const Credentials& credentials, InodeId inode_id,
                                              const OpenOptions& open);
  void request_leases(OpenOptions& open) const;
  // Keep the result until finish_open().
  [[nodiscard]] ShardCaller::PendingOpen begin_open(ShardId shard_id, const OpenOptions& open);
  void finish_open(const Result<InodeReply>& reply, const OpenOptions& open);

  using LockOwner = std::tuple<InodeId, LockKind, uint64_t>;
  void add_lock_owner(const LockOwner& owner);
  Task<> confirm_locks(ShardId shard_id);
  Task<Status> register_lock_holder(Credentials credentials);

  ShardCaller& caller_;
  DirectoryRouter router_;
  DirectoryCache directories_;
  absl::btree_set<LockOwner> lock_owners_;  // That may hold a lock.
  absl::btree_map<ShardId, ReservedIds> reserved_ids_;
  LeaseCache leases_{caller_};
  MountIdentity mount_;
  TimePoint next_registration_time_ = TimePoint::min();  // Of this mount as a lock holder.
  bool should_watch_owners_ = false;
  bool confirms_locks_ = true;
  absl::btree_set<ShardId> confirming_shard_ids_;  // Each has a task in `lock_confirmations_`.
  TaskGroup lock_confirmations_;
};

}  // namespace ridge
