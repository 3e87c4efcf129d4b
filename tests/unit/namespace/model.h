#pragma once

// A sequential model of the namespace.

#include <compare>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/ids.h"
#include "base/result.h"

namespace ridge {

using ModelName = std::pair<InodeId, std::string>;

struct Operation {
  enum class Kind : uint8_t {
    kLookup,
    kCreate,
    kReplace,
    kMakeDirectory,
    kUnlink,
    kRemoveDirectory,
    kLink,
    kRename,
    kRenameNoReplace
  };

  Kind kind = Kind::kLookup;
  ModelName name;
  ModelName new_name;   // Renames.
  InodeId target_id{};  // kLink.

  // What the cluster returned.
  std::optional<ErrorCode> error_code;
  InodeId result_id{};
};

struct NamespaceModel {
  // Applies the operation, and returns false if the model gives another result than the cluster did.
  bool apply_operation(const Operation& operation);
  InodeId find_inode(const ModelName& name) const;
  size_t count_links(InodeId inode_id) const;

  auto operator<=>(const NamespaceModel&) const = default;

  std::map<ModelName, InodeId> entries;
  std::map<InodeId, InodeId> parent_ids{{kRootInode, kRootInode}};  // Of every directory.

 private:
  std::optional<ErrorCode> execute(const Operation& operation);
  std::optional<ErrorCode> execute_rename(const Operation& operation);
  std::optional<ErrorCode> remove_name(const ModelName& name, bool is_directory);
};

}  // namespace ridge
