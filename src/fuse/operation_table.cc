#include "fuse/operation_table.h"

#include <sys/file.h>

#include "fuse/conversions.h"
#include "fuse/session.h"
#include "vfs/dispatcher.h"

namespace ridge {
namespace {

FuseSession& get_session(fuse_req_t request) {
  return *static_cast<FuseSession*>(fuse_req_userdata(request));
}

template <typename... Parameters>
void dispatch_request(fuse_req_t request, fuse_ino_t node,
                      void (Dispatcher::*start)(const KernelRequest&, Parameters...),
                      std::type_identity_t<Parameters>... arguments) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  (get_session(request).get_dispatcher().*start)(
      {request, node, caller.pid, caller.uid, caller.gid, caller.umask},
      std::forward<Parameters>(arguments)...);
}

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t directory, const char* name) {
    dispatch_request(request, directory, &Dispatcher::start_lookup, name);
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t count) {
    get_session(request).get_dispatcher().forget_node(node, count);
    fuse_reply_none(request);
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t node) {
    dispatch_request(request, node, &Dispatcher::start_readlink);
  };
  operations.mknod = [](fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode,
                        dev_t device) {
    dispatch_request(request, directory, &Dispatcher::start_mknod, name, mode, device);
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode) {
    dispatch_request(request, directory, &Dispatcher::start_mkdir, name, mode);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t directory, const char* name) {
    dispatch_request(request, directory, &Dispatcher::start_symlink, name, target);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t directory, const char* name) {
    dispatch_request(request, directory, &Dispatcher::start_link, name, node);
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t directory, const char* name) {
    dispatch_request(request, directory, &Dispatcher::start_unlink, name);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t directory, const char* name) {
    dispatch_request(request, directory, &Dispatcher::start_rmdir, name);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t directory, const char* name, fuse_ino_t new_directory,
                         const char* new_name, unsigned flags) {
    dispatch_request(request, directory, &Dispatcher::start_rename, name, new_directory, new_name, flags);
  };
}

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    dispatch_request(request, node, &Dispatcher::start_getattr, file != nullptr);
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int changed_fields,
                          fuse_file_info* file) {
    AttributeChange change = to_attribute_change(*values, changed_fields);
    change.is_open_for_writing = file != nullptr;
    // chown(2) with -1 for both ids.
    change.should_clear_set_id_bits = changed_fields == 0;
    dispatch_request(request, node, &Dispatcher::start_setattr, file != nullptr ? file->fh : kNoHandleId,
                     change);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t node) {
    dispatch_request(request, node, &Dispatcher::start_statfs);
  };
  operations.getxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, size_t capacity) {
    dispatch_request(request, node, &Dispatcher::start_getxattr, name, capacity);
  };
  operations.listxattr = [](fuse_req_t request, fuse_ino_t node, size_t capacity) {
    dispatch_request(request, node, &Dispatcher::start_listxattr, capacity);
  };
  operations.setxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, const char* value,
                           size_t size, int flags) {
    dispatch_request(request, node, &Dispatcher::start_setxattr, name, std::string(value, size), flags);
  };
  operations.removexattr = [](fuse_req_t request, fuse_ino_t node, const char* name) {
    dispatch_request(request, node, &Dispatcher::start_setxattr, name, std::nullopt, 0);
  };
}

void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* /*file*/) {
    dispatch_request(request, node, &Dispatcher::start_opendir);
  };
  operations.readdir = [](fuse_req_t request, fuse_ino_t node, size_t capacity, off_t offset,
                          fuse_file_info* file) {
    dispatch_request(request, node, &Dispatcher::start_readdir, file->fh, capacity, offset);
  };
  operations.fsyncdir = [](fuse_req_t request, fuse_ino_t node, int /*is_data_only*/,
                           fuse_file_info* /*file*/) {
    dispatch_request(request, node, &Dispatcher::start_fsyncdir);
  };
  operations.releasedir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    dispatch_request(request, node, &Dispatcher::start_releasedir, file->fh);
  };
}

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    dispatch_request(request, node, &Dispatcher::start_open, file->flags);
  };
  operations.create = [](fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode,
                         fuse_file_info* file) {
    dispatch_request(request, directory, &Dispatcher::start_create, name, mode, file->flags);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t node, size_t size, off_t offset, fuse_file_info* file) {
    dispatch_request(request, node, &Dispatcher::start_read, to_file_info(*file), offset, size);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, size_t size, off_t offset,
                        fuse_file_info* file) {
    Bytes bytes = get_session(request).keep_request_bytes({data, size});
    if (file->writepage != 0) {
      dispatch_request(request, node, &Dispatcher::start_write_back, file->fh, offset, std::move(bytes));
    } else {
      dispatch_request(request, node, &Dispatcher::start_write, to_file_info(*file), offset,
                       std::move(bytes));
    }
  };
  operations.copy_file_range = [](fuse_req_t request, fuse_ino_t source_node, off_t source_offset,
                                  fuse_file_info* source, fuse_ino_t /*destination_node*/,
                                  off_t destination_offset, fuse_file_info* destination, size_t size,
                                  int /*flags*/) {
    dispatch_request(request, source_node, &Dispatcher::start_copy, source->fh, source_offset,
                     destination->fh, destination_offset, size);
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t node, int /*is_data_only*/, fuse_file_info* file) {
    dispatch_request(request, node, &Dispatcher::start_fsync, file->fh);
  };
  operations.flush = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    dispatch_request(request, node, &Dispatcher::start_flush, to_file_info(*file));
  };
  operations.release = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    dispatch_request(request, node, &Dispatcher::start_release, to_file_info(*file));
  };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t node, int mode, off_t offset, off_t length,
                            fuse_file_info* file) {
    const auto begin = static_cast<uint64_t>(offset);
    dispatch_request(request, node, &Dispatcher::start_fallocate, file->fh, mode, {begin, begin + length});
  };
  operations.lseek = [](fuse_req_t request, fuse_ino_t node, off_t offset, int whence, fuse_file_info* file) {
    dispatch_request(request, node, &Dispatcher::start_lseek, file->fh, offset,
                     whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole);
  };
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file, struct flock* lock) {
    dispatch_request(request, node, &Dispatcher::start_getlk, to_file_lock(*lock, file->lock_owner));
  };
  operations.setlk = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file, struct flock* lock,
                        int should_wait) {
    dispatch_request(request, node, &Dispatcher::start_setlk, file->fh, to_file_lock(*lock, file->lock_owner),
                     should_wait != 0);
  };
  operations.flock = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file, int operation) {
    FileLock lock{.kind = LockKind::kFlock, .owner_id = file->lock_owner};
    if ((operation & LOCK_SH) != 0) lock.mode = LockMode::kShared;
    if ((operation & LOCK_EX) != 0) lock.mode = LockMode::kExclusive;
    dispatch_request(request, node, &Dispatcher::start_setlk, file->fh, lock, (operation & LOCK_NB) == 0);
  };
}

}  // namespace

fuse_lowlevel_ops make_operation_table() {
  fuse_lowlevel_ops operations{};
  add_name_operations(operations);
  add_attribute_operations(operations);
  add_directory_operations(operations);
  add_file_operations(operations);
  add_lock_operations(operations);
  return operations;
}

}  // namespace ridge
