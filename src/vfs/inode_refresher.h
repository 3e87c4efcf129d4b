#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/client.h"
#include "vfs/cached_inode.h"
#include "vfs/kernel_cache.h"

namespace ridge {

// Gives the kernel a file's current size, and drops its cached pages (journal/163-file-watches.md).
//
// No FUSE notification can set the size; only the reply to a request can. So a helper thread calls statx(2)
// on a secret name in a hidden directory, and the mount answers that thread's lookup with the file's
// attributes. Their access time is changed by less than a millisecond, which shows whether the kernel
// applied the reply. They expire at once, so stat(2) never returns them.
//
// The hidden directory exists only in the kernel's cache. No program can lock or watch it, as it can the
// root.
class InodeRefresher {
 public:
  // Of the hidden directory. It is also its node id.
  static constexpr InodeId kDirectoryId{UINT64_MAX};

  // Spans a truncate, a fallocate or a copy into the file. The kernel ignores other replies' sizes meanwhile,
  // and the request may be waiting for a mount that is in the same state. So a refresh returns early, and is
  // repeated when the scope ends.
  class ResizeScope {
   public:
    ResizeScope(InodeRefresher& refresher, InodeId inode_id);
    ResizeScope(const ResizeScope&) = delete;
    ~ResizeScope();

   private:
    InodeRefresher& refresher_;
    const InodeId inode_id_;
  };

  InodeRefresher(Client& client, KernelCache& kernel_cache);

  CachedInodeTable& get_inodes() { return inodes_; }

  // Call it when a file is opened. A lookup of the hidden directory waits for the root's lock unless it is
  // cached.
  Task<> cache_directory();
  void mark_directory_as_cached() { is_directory_cached_ = true; }
  // These two count the kernel's references to the hidden directory, as lookup replies and FUSE_FORGET do.
  void record_directory_lookup() { ++directory_lookup_count_; }
  void forget_directory(uint64_t lookup_count, bool has_open_files);
  // Relative to the root.
  std::string get_directory_path() const { return make_path(""); }
  static Attributes get_directory_attributes();

  // Returns once the kernel's state of the file is as new as the call, or the file cannot be reached.
  Task<> refresh_inode(InodeId inode_id);
  // The same. Returns the error of the request for the attributes, or kUnsupported if no path leads to this
  // mount.
  Task<Status> try_refresh_inode(InodeId inode_id) { return run_refresh(inode_id, false); }
  bool has_deferred_refresh(InodeId inode_id) const {
    return inodes_.get_state(inode_id).has_deferred_refresh;
  }
  // Drops the file's pages by opening it, which needs no request to the cluster. Returns false if the mount
  // point does not lead to this mount.
  Task<bool> drop_pages(InodeId inode_id, bool may_be_dirty);
  // Returns once the mount has read the write-back requests of the file's dirty pages, which stay cached. The
  // result is that of drop_pages(). Calls for one file must not overlap, or be cancelled.
  Task<bool> write_back_pages(InodeId inode_id);
  // Returns the kernel's cached size at a time when a helper thread had the kernel's lock of the inode.
  Task<Result<uint64_t>> read_locked_size(InodeId inode_id);
  // Returns true once a helper thread has had that lock, or false if it cannot reach it.
  Task<bool> wait_for_inode_lock(InodeId inode_id);
  // WriteBuffers::run_between_appends(). The kernel splits a long writev(2), and holds the inode's lock for
  // all parts.
  Task<> run_between_appends(InodeId inode_id, std::function<void()> action);
  // Call it for the getattr of a thread that has the inode's lock.
  void handle_locked_getattr(pid_t thread_id);
  // Returns the kernel's cached size without changing it.
  Task<Result<uint64_t>> read_kernel_size(InodeId inode_id);
  // A caller that a refresh may be waiting for must not pass HelperPool::kRefresh.
  Task<Result<CachedAttributes>> read_kernel_attributes(InodeId inode_id, HelperPool pool);

  // During a resize, stat(2) returns the kernel's cached size instead of the reply's. Call this before
  // replying with `size`, unless the caller holds the inode's lock. It waits until the cached size is current
  // too.
  Task<> prepare_stat_reply(InodeId inode_id, uint64_t size);
  // The kernel returns the size of a getattr reply to `thread_id` even if it discards the reply, as it does
  // if the inode has changed meanwhile. Call this before replying with `size`. It refreshes unless the kernel
  // has that size.
  Task<> ensure_kernel_size(InodeId inode_id, uint64_t size, pid_t thread_id);
  // refresh_inode() for a getattr, whose caller may hold a directory lock that the refresh needs, as link(2)
  // does.
  Task<> refresh_with_timeout(InodeId inode_id);
  // Call it when a request starts that may change the size.
  void record_resize(InodeId inode_id);

  // Each refresh makes a getattr of the root, and the kernel discards the replies to concurrent ones. Call
  // this before replying to another thread's. It returns once the kernel has the mode and owner of
  // `attributes`.
  Task<> prepare_root_reply(const Attributes& attributes);
  // Returns the last reported attributes of the root, for the reply to is_refresh_thread().
  const std::optional<Attributes>& get_root_attributes() const { return root_attributes_; }

  bool is_directory_lookup(const Link& link) const;
  // For a name in the hidden directory. It exists only for the thread that the name was generated for.
  Task<Result<Attributes>> handle_refresh_lookup(std::string name, pid_t thread_id);
  // Such a thread opens the file only to drop its pages, so the open must succeed and needs no handle.
  bool is_refresh_thread(pid_t thread_id) const { return find_attempt(thread_id) != nullptr; }
  // Returns true if this open by such a thread must keep the pages.
  bool handle_refresh_open(pid_t thread_id);
  // Call it for the release of such an open, with its flags.
  void handle_refresh_release(InodeId inode_id, int flags);
  // True for the thread of drop_pages() or read_kernel_size(). It gets placeholder attributes, which the
  // kernel must discard.
  bool is_drop_thread(pid_t thread_id) const;

  // Call it for the attributes in each reply to another lookup or to a getattr.
  void record_reported_size(const Attributes& attributes);
  // True if the last such reply had another mode or owner than `attributes`.
  bool has_reported_other_permissions(const Attributes& attributes) const;
  // The kernel raises its size to `end_offset` before the call of `thread_id` returns.
  void record_write_reply(InodeId inode_id, uint64_t end_offset, pid_t thread_id);
  // The kernel sets its size to zero.
  void record_truncating_open(InodeId inode_id) {
    inodes_.find_or_add(inode_id).apply_transition(CachedInode::Transition::kSizeConfirmed, 0);
  }
  void mark_size_as_uncertain(InodeId inode_id) {
    inodes_.find_or_add(inode_id).apply_transition(CachedInode::Transition::kSizeUnobserved);
  }
  // Returns the size in the replies since the last refresh, if they are known and all had the same.
  std::optional<uint64_t> find_reported_size(InodeId inode_id) const {
    return inodes_.get_state(inode_id).find_size();
  }

  // The kernel discards the reply to a lookup if a write, lookup or getattr finished meanwhile. Call this
  // before replying to those, so that a stream of them cannot starve a refresh. The wait is bounded.
  Task<> wait_for_repeated_refresh(InodeId inode_id);

 private:
  struct Attempt {
    InodeId inode_id{};
    bool is_drop = false;
    bool should_keep_pages = false;  // At the next open.
    Duration write_delay{};          // Zero until it is repeated.
    KernelCache::SharedThreadId thread_id = std::make_shared<std::atomic<pid_t>>(kNoThreadId);
    std::optional<Result<Attributes>> reply;  // The last one.
    bool has_other_size = false;              // Another reply has followed `reply`, with a different size.
    std::function<void()> locked_action;
  };

  Task<Result<CachedAttributes>> run_until_blocked(Task<Result<CachedAttributes>> access) const;
  // Returns false if the file has no ResizeScope.
  bool defer_refresh(InodeId inode_id);
  Task<Status> run_refresh(InodeId inode_id, bool should_wait_for_resize);
  Task<> refresh_with_permit(InodeId inode_id);
  Task<bool> open_file(InodeId inode_id, PathAccess access);
  Task<Result<uint64_t>> seek_file(InodeId inode_id, std::function<void()> locked_action = nullptr);
  Attempt* find_attempt(pid_t thread_id) const;
  std::string make_path(const std::string& name) const { return directory_name_ + "/" + name; }

  Client& client_;
  KernelCache& kernel_cache_;
  const std::string directory_name_;
  bool is_directory_cached_ = false;
  uint64_t directory_lookup_count_ = 0;
  Semaphore directory_lookup_mutex_{1};
  absl::flat_hash_map<std::string, std::shared_ptr<Attempt>> attempts_;  // By secret name.
  Condition attempt_finished_;
  CachedInodeTable inodes_;
  uint64_t reply_count_ = 0;
  bool has_logged_failure_ = false;
  std::optional<Attributes> root_attributes_;
  bool is_root_outdated_ = false;  // The kernel may lack the mode and owner of `root_attributes_`.
  // Fewer than the threads, because the resize that they wait for may be waiting for another refresh.
  Semaphore stat_permits_{8};
  // For ensure_kernel_size(). Fewer than the threads, because a refresh may wait for a drop, which needs one.
  Semaphore getattr_permits_{4};
  // Fewer than the threads, because a drop blocks at a locked page, whose read may wait for a refresh.
  Semaphore drop_permits_{4};
  TaskGroup tasks_;
};

}  // namespace ridge
