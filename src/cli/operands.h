#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "report/text.h"
#include "runtime/real/thread_pool.h"

namespace ridge {

// The arguments that all commands on files share.
struct FileArguments {
  std::vector<std::string> paths;
  std::string list_path;  // --files-from.
  bool is_nul_separated = false;
  bool requires_final_nul = false;  // See FileListParser.
  bool is_recursive = false;
  bool is_dry_run = false;
  bool is_verbose = false;
};

struct NamedDirectory {
  std::string store_path;
  InodeId inode_id{};
};

// One PATH of a command.
struct Operand {
  std::string text;               // As the user wrote it.
  std::string store_path;         // Absolute. Empty if `text` is neither "ridge:..." nor inside a mount.
  std::string mount_config_path;  // Empty unless `text` is inside a mount.
  uint64_t mount_cluster_id = 0;  // Zero unless `text` is inside a mount.
  // `text` is a symbolic link outside the mounts, and the two paths are those of its target.
  bool is_local_symlink = false;
  std::optional<Error> error;  // Why the kernel cannot resolve `text`.
  // Set if `store_path` begins with the kernel's name of a directory, which may be outdated.
  std::optional<NamedDirectory> unconfirmed_directory;
  // Set for a directory that MountedFiles walks, with a final slash, and for the entries below it. It starts
  // at a descriptor of that directory, so that its rename does not affect it.
  std::string descriptor_path;
  // st_dev and st_ino of a directory that MountedFiles has walked.
  std::optional<std::pair<uint64_t, uint64_t>> directory_identity;

  const std::string& get_local_path() const { return descriptor_path.empty() ? text : descriptor_path; }
  bool has_store_prefix() const { return text.starts_with(kStorePrefix); }
};

// Supplies the PATHs of the command line, then those of --files-from, in bounded memory. Reading the list and
// resolving local paths happen on a helper thread. It allows one call at a time.
class OperandReader {
 public:
  explicit OperandReader(const FileArguments& arguments);

  // These return nullopt at the end.
  Task<Result<std::optional<Operand>>> peek_operand();
  Task<Result<std::optional<Operand>>> read_operand();

  // For a PATH that is the value of another argument.
  Task<Operand> parse_operand(std::string text);
  // Returns the operand for the file that the kernel reaches through the local symbolic link `text`.
  Task<Operand> follow_symlink(std::string text);

 private:
  class BlockingReader;

  std::shared_ptr<BlockingReader> reader_;
  std::deque<Operand> operands_;
  bool is_at_end_ = false;
  ThreadPool thread_pool_{1};
};

// Changes only `store_path`.
Operand remove_trailing_slash(Operand operand);
// Fails if `path` is the root, or its last component is "." or "..".
Status check_entry_path(std::string_view path);
// False for an empty name, "." and "..".
bool is_entry_name(std::string_view name);
// Returns `directory` and `name` with one slash between them.
std::string join_path(std::string_view directory, std::string_view name);
// Returns the last component, ignoring trailing slashes. It is empty for the root.
std::string get_base_name(std::string_view path);

// Returns all that precedes the last component: an empty string, or one that ends in a slash.
std::string get_parent_prefix(std::string_view path);

}  // namespace ridge
