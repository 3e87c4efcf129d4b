#include "api/symlink_referents.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "api/mount_table.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

bool is_unresolvable(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kPermissionDenied ||
         error.code == ErrorCode::kNameTooLong;
}

// It blocks. The inode numbers of a mount are those of its store.
bool is_mounted_inode(const std::string& path, InodeId inode_id) {
  struct stat status{};
  struct statfs file_system{};
  return ::stat(path.c_str(), &status) == 0 && InodeId{status.st_ino} == inode_id &&
         (::statfs(path.c_str(), &file_system) != 0 || file_system.f_type == FUSE_SUPER_MAGIC);
}

// The kernel leaves a mount at the ".." of its root, which for a bind mount is any directory. `remainder` is
// the part of the path after that "..".
Task<Status> add_paths_above_mounts(NamespaceClient& names, InodeId directory_id, std::string remainder,
                                    std::vector<std::string>& local_paths) {
  RIDGE_CO_ASSIGN(const MountTable mount_table, MountTable::load());
  if (!mount_table.has_ridge_mount_or_automount()) co_return {};
  const Result<std::string> store_path = co_await names.get_path(directory_id);
  if (!store_path) co_return is_unresolvable(store_path.error()) ? Status() : store_path.error();
  // Without the mount point's own name, the path does not enter a mount that the link does not name.
  for (const std::string& mount_point : mount_table.list_mount_points(*store_path))
    local_paths.push_back(mount_point.substr(0, mount_point.rfind('/') + 1) + remainder);
  co_return {};
}

}  // namespace

Error make_same_file_error() {
  return {ErrorCode::kRefused, "the source and the destination are the same file"};
}

Task<Result<SymlinkReferents>> find_symlink_referents(NamespaceClient& names, Credentials credentials,
                                                      InodeId directory_id, std::string target) {
  SymlinkReferents referents;
  for (size_t symlink_count = 1; !target.empty() && symlink_count <= kMaxFollowedSymlinkCount;) {
    if (target.starts_with('/')) {
      referents.local_paths.push_back(target);
      directory_id = kRootInode;
    }
    target.erase(0, target.find_first_not_of('/'));
    const std::string name = target.substr(0, target.find('/'));
    target.erase(0, name.size());
    if (!name.empty() && name != ".") {
      Result<InodeReply> reply;
      if (name == "..") {
        RIDGE_CO_TRY(co_await add_paths_above_mounts(names, directory_id, target, referents.local_paths));
        reply = co_await names.get_inode(credentials, directory_id);
      } else {
        reply = co_await names.lookup(credentials, directory_id, name);
      }
      if (!reply && is_unresolvable(reply.error())) break;
      RIDGE_CO_TRY(reply);
      const Attributes& attributes = reply->attributes;
      if (attributes.type == FileType::kSymlink) {
        target.insert(0, reply->symlink_target);
        ++symlink_count;
        continue;
      }
      if (attributes.type != FileType::kDirectory) {
        if (target.empty()) referents.inode_id = attributes.inode_id;
        break;
      }
      directory_id = name == ".." ? attributes.parent_id : attributes.inode_id;
    }
    target.erase(0, target.find_first_not_of('/'));
  }
  co_return referents;
}

Task<Status> check_not_referent(SymlinkReferents referents, InodeId replaced_id) {
  if (referents.inode_id == replaced_id) co_return make_same_file_error();
  for (const std::string& path : referents.local_paths) {
    if (co_await run_blocking(std::bind_front(is_mounted_inode, path, replaced_id)))
      co_return make_same_file_error();
  }
  co_return {};
}

Task<Status> check_rename_keeps_referent(NamespaceClient& names, Credentials credentials, Link source,
                                         Link destination, std::string mounted_source_path) {
  RIDGE_CO_ASSIGN(const InodeReply entry,
                  co_await names.lookup_entry(credentials, source.directory_id, source.name));
  if (entry.attributes.type != FileType::kSymlink) co_return {};
  const Result<InodeReply> replaced =
      co_await names.lookup_entry(credentials, destination.directory_id, destination.name);
  if (!replaced) co_return replaced.has_error_code(ErrorCode::kNotFound) ? Status() : replaced.error();
  RIDGE_CO_ASSIGN(const InodeReply symlink, co_await names.get_inode(credentials, entry.attributes.inode_id));
  // In this order, so that a link of the chain that the same command moves meanwhile is found in either one.
  for (const InodeId directory_id : {source.directory_id, destination.directory_id}) {
    RIDGE_CO_ASSIGN(
        SymlinkReferents referents,
        co_await find_symlink_referents(names, credentials, directory_id, symlink.symlink_target));
    if (!mounted_source_path.empty()) referents.local_paths.push_back(std::exchange(mounted_source_path, {}));
    RIDGE_CO_TRY(co_await check_not_referent(std::move(referents), replaced->attributes.inode_id));
  }
  co_return {};
}

}  // namespace ridge
