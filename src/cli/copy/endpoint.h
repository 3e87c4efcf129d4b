#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/copy/source_file.h"
#include "cli/path_resolver.h"

namespace ridge {

// A name in an Endpoint, which need not exist.
struct CopyLocation {
  std::string path;
  Link link;  // In the store. Its name is empty if only the path is known.
};

struct CopyNode {
  CopyLocation location;
  Attributes attributes;
  uint64_t device_id = 0;  // With the inode number, it identifies the file within its Endpoint.

  bool is_same_file(const CopyNode& other) const {
    return device_id == other.device_id && attributes.inode_id == other.attributes.inode_id;
  }
};

struct SourceContents {
  ByteChain data;  // The whole file, unless `file` is set.
  std::unique_ptr<SourceFile> file;
  CopyNode node;  // The file that was opened, which may have replaced the listed one. It has no location.
};

struct Xattr {
  std::string name;
  std::string value;
};

// A mount offers only these namespaces. Security labels belong to the policy of their host.
inline bool is_copied_xattr(std::string_view name) {
  return name.starts_with("user.") || name.starts_with("trusted.");
}

struct TargetAttributes {
  uint32_t mode = 0;  // Of a new file, before the umask.
  std::optional<WallTime> modification_time;
  bool should_overwrite = true;          // Otherwise an existing name is kAlreadyExists.
  bool should_follow_symlink = true;     // Otherwise a symbolic link at the destination is replaced.
  bool should_update_hard_links = true;  // Otherwise a destination with several names is replaced.
  bool is_in_new_directory = false;      // This copy created the directory, so no destination needs a lookup.
  // A new or existing file gets the first of these that the user may make.
  std::vector<AttributeChange> changes;
  std::vector<Xattr> xattrs;
};

// One side of `ridge cp`: the local file system or the store. Calls may run concurrently.
class Endpoint {
 public:
  using NodeVisitor = std::function<Task<bool>(CopyLocation, Result<CopyNode>)>;

  virtual ~Endpoint() = default;

  virtual Task<Result<CopyNode>> get_node(std::string path, SymlinkMode symlink_mode) = 0;
  // Does not follow a symbolic link at `location`.
  virtual Task<Result<CopyNode>> get_entry(CopyLocation location) = 0;
  // Calls `visitor` for one entry at a time, until it returns false.
  virtual Task<Status> list_directory(const CopyNode& directory, NodeVisitor visitor) = 0;
  virtual Task<Result<std::string>> read_symlink(const CopyNode& symlink) = 0;
  virtual Task<Result<std::vector<Xattr>>> read_xattrs(const CopyNode& node) = 0;
  // A file of at most one chunk is read at once.
  virtual Task<Result<SourceContents>> open_source(const CopyNode& node) = 0;

  // Returns the copy, or nullopt if `location` is a device, a FIFO or a descriptor.
  virtual Task<Result<std::optional<CopyNode>>> write_file(CopyLocation location, SourceContents contents,
                                                           TargetAttributes target) = 0;
  // Returns kAlreadyExists if the name exists.
  virtual Task<Result<CopyNode>> make_directory(CopyLocation location, uint32_t mode) = 0;
  // Creates a symbolic link, FIFO, socket or device with the type and device number of `source`.
  virtual Task<Result<CopyNode>> make_special_file(CopyLocation location, Attributes source,
                                                   std::string symlink_target, TargetAttributes target) = 0;
  // Makes `location` a hard link to the copy `file`. Returns kStaleHandle or kNotFound if that is gone.
  virtual Task<Status> make_link(const CopyNode& file, CopyLocation location, bool should_overwrite) = 0;
  virtual Task<Status> set_directory_attributes(const CopyNode& directory, TargetAttributes target) = 0;
  // Makes all changes durable.
  virtual Task<Status> sync() = 0;
};

// The local path "-" is standard input or standard output.
std::unique_ptr<Endpoint> make_local_endpoint();
std::unique_ptr<Endpoint> make_store_endpoint(Session& session, PathResolver& resolver,
                                              bool should_apply_umask);

}  // namespace ridge
