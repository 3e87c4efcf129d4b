#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/real/thread_pool.h"

namespace ridge {

inline constexpr std::string_view kStorePrefix = "ridge:";

// The arguments that all commands on files share.
struct FileArguments {
  std::vector<std::string> paths;
  std::string list_path;  // --files-from.
  bool is_nul_separated = false;
  bool is_recursive = false;
  bool is_dry_run = false;
  bool is_verbose = false;
};

// One PATH of a command.
struct Operand {
  std::string text;               // As the user wrote it.
  std::string store_path;         // Absolute. Empty if `text` is neither "ridge:..." nor inside a mount.
  std::string mount_config_path;  // Empty unless `text` is inside a mount.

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

 private:
  class BlockingReader;

  std::shared_ptr<BlockingReader> reader_;
  std::deque<Operand> operands_;
  bool is_at_end_ = false;
  ThreadPool thread_pool_{1};
};

// Returns `directory` and `name` with one slash between them.
std::string join_path(std::string_view directory, std::string_view name);
// Returns the last component, ignoring trailing slashes. It is empty for the root.
std::string get_base_name(std::string_view path);

// Returns all that precedes the last component: an empty string, or one that ends in a slash.
std::string get_parent_prefix(std::string_view path);

}  // namespace ridge
