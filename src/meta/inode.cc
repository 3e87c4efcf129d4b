#include "meta/inode.h"

namespace ridge {

InodeId get_parent_id(const Inode& inode) {
  if (inode.id == kRootInode) return kRootInode;
  return inode.links.empty() ? inode.former_directory_id : inode.links.front().directory_id;
}

Result<Inode> hide_trashed_inode(Result<Inode> inode) {
  if (!inode || !inode->is_trashed) return inode;
  return make_error(ErrorCode::kStaleHandle, "inode {} no longer exists", inode->id);
}

Attributes get_attributes(const Inode& inode) {
  Attributes attributes{
      .inode_id = inode.id,
      .type = inode.type,
      .mode = inode.mode,
      .user_id = inode.user_id,
      .group_id = inode.group_id,
      .link_count = static_cast<uint32_t>(inode.links.size()),
      .size = inode.type == FileType::kSymlink ? inode.symlink_target.size() : inode.contents.layout.size,
      .access_time = inode.access_time,
      .modification_time = inode.modification_time,
      .change_time = inode.change_time,
      // Programs such as tar do not read a file without blocks, and would miss its error.
      .allocated_bytes = inode.contents.layout.failed_save == FailedSave::kMappedStores
                             ? inode.contents.layout.size
                             : get_allocated_bytes(inode.contents.layout),
      .data_generation = inode.contents.layout.data_generation,
      .device_number = inode.device_number,
      .modification_count = inode.modification_count,
  };
  attributes.acl_entries = inode.acl_entries;
  if (const std::optional<DirectoryState>& directory = inode.directory) {
    attributes.default_acl = inode.default_acl;
    attributes.link_count =
        directory->partition_count > 0 ? 1 : static_cast<uint32_t>(2 + directory->subdirectory_count);
    attributes.parent_id = get_parent_id(inode);
    attributes.policy = directory->policy;
    attributes.partition_count = directory->partition_count;
  }
  return attributes;
}

}  // namespace ridge
