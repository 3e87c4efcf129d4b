#pragma once

#include "vfs/request.h"

namespace ridge {

// The entry points for the kernel's requests. Each starts a handler, which replies through the context's
// KernelChannel. None keeps a reference to its arguments.
class Dispatcher {
 public:
  explicit Dispatcher(MountContext& context) : context_(context) {}

  // name_operations.cc
  void start_lookup(const KernelRequest& request, const char* name);
  // It has no reply.
  void forget_node(NodeId node_id, uint64_t lookup_count);
  void start_readlink(const KernelRequest& request);
  void start_mknod(const KernelRequest& request, const char* name, mode_t mode, dev_t device_number);
  void start_mkdir(const KernelRequest& request, const char* name, mode_t mode);
  void start_symlink(const KernelRequest& request, const char* name, const char* target);
  void start_link(const KernelRequest& request, const char* name, NodeId node_id);
  void start_unlink(const KernelRequest& request, const char* name);
  void start_rmdir(const KernelRequest& request, const char* name);
  void start_rename(const KernelRequest& request, const char* name, NodeId new_parent_id,
                    const char* new_name, unsigned flags);

  // attribute_operations.cc
  void start_getattr(const KernelRequest& request, bool has_handle);
  // `handle_id` is kNoHandleId unless `change.is_open_for_writing`.
  void start_setattr(const KernelRequest& request, uint64_t handle_id, const AttributeChange& change);
  void start_statfs(const KernelRequest& request);
  void start_getxattr(const KernelRequest& request, const char* name, size_t capacity);
  void start_listxattr(const KernelRequest& request, size_t capacity);
  // Without a `value` it removes the attribute.
  void start_setxattr(const KernelRequest& request, const char* name, std::optional<std::string> value,
                      int flags);

  // directory_operations.cc
  void start_opendir(const KernelRequest& request);
  void start_readdir(const KernelRequest& request, uint64_t handle_id, size_t capacity, off_t offset);
  void start_fsyncdir(const KernelRequest& request);
  void start_releasedir(const KernelRequest& request, uint64_t handle_id);

  // open_operations.cc
  void start_open(const KernelRequest& request, int flags);
  void start_create(const KernelRequest& request, const char* name, mode_t mode, int flags);

  // file_operations.cc
  // A read without a lock owner fills the page cache.
  void start_read(const KernelRequest& request, const FileInfo& info, uint64_t offset, size_t size);
  void start_write(const KernelRequest& request, const FileInfo& info, uint64_t offset, Bytes data);
  void start_write_back(const KernelRequest& request, uint64_t handle_id, uint64_t offset, Bytes data);
  void start_copy(const KernelRequest& request, uint64_t source_id, uint64_t source_offset,
                  uint64_t destination_id, uint64_t destination_offset, size_t size);
  void start_fsync(const KernelRequest& request, uint64_t handle_id);
  void start_flush(const KernelRequest& request, const FileInfo& info);
  void start_release(const KernelRequest& request, const FileInfo& info);
  void start_fallocate(const KernelRequest& request, uint64_t handle_id, int mode, ByteRange range);
  void start_lseek(const KernelRequest& request, uint64_t handle_id, uint64_t offset, SeekTarget target);

  // lock_operations.cc
  void start_getlk(const KernelRequest& request, const FileLock& lock);
  void start_setlk(const KernelRequest& request, uint64_t handle_id, const FileLock& lock, bool should_wait);

  // Ends the running requests. If `is_connected`, it first writes back the stores into shared mappings, so
  // requests must still arrive.
  Task<Status> stop_requests(const std::function<bool()>& is_connected);

 private:
  InodeId to_inode_id(NodeId node_id) const { return context_.directory_nodes.get_inode_id(node_id); }
  Link to_link(NodeId directory_id, const char* name) const { return {to_inode_id(directory_id), name}; }

  // Starts `handler`, whatever its caller. It is for the requests that end what an accepted one has begun, of
  // which some have no caller. The arguments become its parameters, which must not point into the kernel's
  // request.
  template <typename... Parameters>
  void start_unchecked_request(const KernelRequest& request, Task<Status> (*handler)(Request&, Parameters...),
                               std::type_identity_t<Parameters>... arguments) {
    context_.requests.spawn(run_request(context_, request, LimitClass::kExempt, /*is_mandatory=*/true,
                                        handler, std::move(arguments)...));
  }

  // The same for all other requests. It refuses a caller outside the mount's PID namespace. All of those have
  // the thread id 0, so the mount could tell neither their calls apart, nor their groups, signals and write
  // flags.
  template <typename... Parameters>
  void start_request(const KernelRequest& request, LimitClass limit_class,
                     Task<Status> (*handler)(Request&, Parameters...),
                     std::type_identity_t<Parameters>... arguments) {
    if (request.thread_id == 0) return refuse_foreign_caller(request);
    context_.requests.spawn(run_request(context_, request, limit_class, /*is_mandatory=*/false, handler,
                                        std::move(arguments)...));
  }

  template <typename... Parameters>
  void start_request(const KernelRequest& request, Task<Status> (*handler)(Request&, Parameters...),
                     std::type_identity_t<Parameters>... arguments) {
    start_request(request, LimitClass::kOperation, handler, std::move(arguments)...);
  }

  // inline_steps.cc. They return false if the request needs a handler.
  bool allows_inline_steps() const;
  bool try_inline_getattr(const KernelRequest& request);
  bool try_inline_lookup(const KernelRequest& request, std::string_view name);

  void refuse_foreign_caller(const KernelRequest& kernel_request);

  MountContext& context_;
};

}  // namespace ridge
