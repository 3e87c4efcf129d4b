#pragma once

#include "fuse/session.h"
#include "runtime/real/thread_pool.h"
#include "vfs/kernel_cache.h"

namespace ridge {

// Reaches the kernel's cache through notifications, and through system calls on the mount itself.
class FuseKernelCache final : public KernelCache {
 public:
  // `session` must end before the pools are destroyed, because a thread may be waiting for a reply.
  FuseKernelCache(FuseSession& session, ThreadPool& refresh_threads, ThreadPool& notification_threads,
                  std::string root_path)
      : session_(session),
        refresh_threads_(refresh_threads),
        notification_threads_(notification_threads),
        root_path_(std::move(root_path)) {}

  // Sets the path by which the helper threads reach the mount's root.
  void set_root_path(std::string path) { root_path_ = std::move(path); }
  std::string make_absolute_path(const std::string& path) const { return root_path_ + "/" + path; }

  Task<Result<CachedAttributes>> access_path(HelperPool pool, const std::string& path, PathAccess access,
                                             SharedThreadId thread_id) override;
  bool invalidate_attributes(InodeId inode_id) override { return session_.invalidate_attributes(inode_id); }
  void revoke_attributes(uint64_t node_id, TimePoint deadline) override {
    session_.revoke_attributes(node_id, deadline);
  }
  Task<> invalidate_pages(InodeId inode_id, ByteRange range) override {
    return notification_threads_.run(session_.prepare_page_invalidation(inode_id, range));
  }
  Task<> raise_size(InodeId inode_id, uint64_t size) override {
    return notification_threads_.run(session_.prepare_size_increase(inode_id, size));
  }
  const std::string& get_mount_point() const override { return session_.get_mount_point(); }
  bool is_at_mount_point() const override { return session_.is_at_mount_point(); }

 private:
  FuseSession& session_;
  ThreadPool& refresh_threads_;
  ThreadPool& notification_threads_;
  std::string root_path_;
};

}  // namespace ridge
