#include "unit/namespace/model.h"

#include <algorithm>

namespace ridge {

using Kind = Operation::Kind;

InodeId NamespaceModel::find_inode(const ModelName& name) const {
  const auto entry = entries.find(name);
  return entry == entries.end() ? InodeId{} : entry->second;
}

size_t NamespaceModel::count_links(InodeId inode_id) const {
  return std::ranges::count(entries, inode_id, [](const auto& entry) { return entry.second; });
}

bool NamespaceModel::apply_operation(const Operation& operation) {
  if (operation.kind == Kind::kLookup && find_inode(operation.name) != operation.result_id) return false;
  // A link of an inode without names to an existing name has two reasons to fail, and POSIX allows either.
  if (operation.kind == Kind::kLink && operation.error_code == ErrorCode::kAlreadyExists)
    return entries.contains(operation.name);
  return execute(operation) == operation.error_code;
}

std::optional<ErrorCode> NamespaceModel::remove_name(const ModelName& name, bool is_directory) {
  const InodeId inode_id = find_inode(name);
  if (inode_id == InodeId{}) return std::nullopt;
  if (parent_ids.contains(inode_id) != is_directory) {
    return is_directory ? ErrorCode::kNotDirectory : ErrorCode::kIsDirectory;
  }
  const auto child = entries.lower_bound({inode_id, ""});
  if (child != entries.end() && child->first.first == inode_id) return ErrorCode::kNotEmpty;
  parent_ids.erase(inode_id);
  entries.erase(name);
  return std::nullopt;
}

std::optional<ErrorCode> NamespaceModel::execute(const Operation& operation) {
  if (!parent_ids.contains(operation.name.first)) return ErrorCode::kNotFound;
  const bool exists = entries.contains(operation.name);
  switch (operation.kind) {
    case Kind::kLink:
      if (count_links(operation.target_id) == 0) return ErrorCode::kNotFound;
      [[fallthrough]];
    case Kind::kCreate:
    case Kind::kMakeDirectory:
      if (exists) return ErrorCode::kAlreadyExists;
      [[fallthrough]];
    case Kind::kReplace:
      if (const auto error_code = remove_name(operation.name, false)) return error_code;
      entries[operation.name] = operation.result_id;
      if (operation.kind == Kind::kMakeDirectory) parent_ids[operation.result_id] = operation.name.first;
      return std::nullopt;
    default:
      break;
  }
  if (!exists) return ErrorCode::kNotFound;
  if (operation.kind == Kind::kLookup) return std::nullopt;
  if (operation.kind >= Kind::kRename) return execute_rename(operation);
  return remove_name(operation.name, operation.kind == Kind::kRemoveDirectory);
}

std::optional<ErrorCode> NamespaceModel::execute_rename(const Operation& operation) {
  const InodeId inode_id = find_inode(operation.name);
  if (!parent_ids.contains(operation.new_name.first)) return ErrorCode::kNotFound;
  if (operation.kind == Kind::kRenameNoReplace && entries.contains(operation.new_name)) {
    return ErrorCode::kAlreadyExists;
  }
  for (InodeId ancestor_id = operation.new_name.first; ancestor_id != kRootInode;
       ancestor_id = parent_ids.at(ancestor_id)) {
    if (ancestor_id == inode_id) return ErrorCode::kInvalidArgument;
  }
  if (find_inode(operation.new_name) == inode_id) return std::nullopt;
  const bool is_directory = parent_ids.contains(inode_id);
  if (const auto error_code = remove_name(operation.new_name, is_directory)) return error_code;
  entries.erase(operation.name);
  entries[operation.new_name] = inode_id;
  if (is_directory) parent_ids[inode_id] = operation.new_name.first;
  return std::nullopt;
}

}  // namespace ridge
