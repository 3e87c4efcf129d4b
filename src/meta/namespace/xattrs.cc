#include "base/format_version.h"
#include "meta/namespace/operations.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/records.h"

namespace ridge {
namespace {

// Of one inode. The limit on files bounds these.
constexpr size_t kUnchargedXattrBytes = 4 * kKiB;

std::string make_xattr_key(InodeId inode_id, std::string_view name = {}) {
  return make_key(KeyPrefix::kXattr, inode_id, name);
}

Error make_no_attribute_error(InodeId inode_id, std::string_view name) {
  return make_error(ErrorCode::kNoAttribute, "inode {} has no extended attribute {}", inode_id,
                    quote_name(name));
}

bool is_visible(const Caller& caller, std::string_view name) {
  return !name.starts_with("trusted.") || caller.credentials.user_id == 0;
}

// The rules of xattr(7). `access` is kReadAccess or kWriteAccess.
Status check_xattr_access(const Caller& caller, const Inode& inode, std::string_view name,
                          AccessMask access) {
  if (name.size() > kMaxNameLength || name.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an extended attribute's name has at most {} bytes and no NUL", kMaxNameLength);
  }
  const bool is_user_name = name.starts_with("user.");
  if (!is_user_name && !name.starts_with("trusted.") && !name.starts_with("security.")) {
    return make_error(ErrorCode::kUnsupported,
                      "the extended attribute {} is not in the namespace user, trusted or security",
                      quote_name(name));
  }
  const bool is_type_allowed = !is_user_name || inode.type == FileType::kRegular || inode.directory;
  if (access == kReadAccess) {
    if (!is_type_allowed || !is_visible(caller, name)) return make_no_attribute_error(inode.id, name);
    return is_user_name ? check_access(caller, inode, access) : Status{};
  }
  const bool needs_privilege = !is_user_name || (inode.directory && is_removal_restricted(caller, inode) &&
                                                 !check_owner(caller, inode));
  if (!is_type_allowed || (needs_privilege && !is_privileged(caller))) {
    return make_error(ErrorCode::kNotPermitted, "uid {} may not change the extended attribute {}",
                      caller.credentials.user_id, quote_name(name));
  }
  return check_access(caller, inode, access);
}

std::vector<std::string> list_names(Transaction& transaction, const Inode& inode) {
  std::vector<std::string> names;
  if (inode.xattr_list_size == 0) return names;
  scan_prefix(transaction, make_xattr_key(inode.id),
              [&](std::string_view name, std::string_view) { names.emplace_back(name); });
  return names;
}

Result<EmptyReply> set_xattr(Shard& shard, RequestContext& context, const SetXattrRequest& request) {
  if (get_shard_id(request.inode_id) != shard.get_id()) {
    return make_error(ErrorCode::kInvalidArgument, "inode {} is not on shard {}", request.inode_id,
                      shard.get_id());
  }
  RIDGE_ASSIGN(Inode inode, load_unlocked_inode(shard, context.transaction, request.inode_id));
  RIDGE_TRY(check_xattr_access(context.caller, inode, request.name, kWriteAccess));
  std::string key = make_xattr_key(inode.id, request.name);
  const std::optional<std::string> old_value = context.transaction.get(key);
  if (old_value && request.condition == XattrCondition::kCreate) {
    return make_error(ErrorCode::kAlreadyExists, "inode {} already has the extended attribute {}", inode.id,
                      quote_name(request.name));
  }
  if (!old_value && (!request.value || request.condition == XattrCondition::kReplace)) {
    return make_no_attribute_error(inode.id, request.name);
  }
  const size_t name_size = request.name.size() + 1;
  const size_t list_size =
      inode.xattr_list_size + (request.value ? name_size : 0) - (old_value ? name_size : 0);
  const size_t total_size = inode.xattr_total_size + (request.value ? name_size + request.value->size() : 0) -
                            (old_value ? name_size + old_value->size() : 0);
  if (request.value && request.value->size() > kMaxXattrValueSize) {
    return make_error(ErrorCode::kTooLarge,
                      "an extended attribute of {} bytes is larger than the limit of {}",
                      request.value->size(), kMaxXattrValueSize);
  }
  if (list_size > kMaxXattrListSize || total_size > kMaxXattrTotalSize) {
    return make_error(ErrorCode::kNoSpace,
                      "the extended attributes of inode {} would exceed {} bytes of names or {} bytes in all",
                      inode.id, kMaxXattrListSize, kMaxXattrTotalSize);
  }
  if (total_size > inode.xattr_total_size) RIDGE_TRY(check_metadata_space(shard));
  if (is_feature_enabled(Feature::kFormatVersion6, shard.get_map().format_version)) {
    const size_t charged_bytes = total_size - std::min(total_size, kUnchargedXattrBytes);
    if (total_size > inode.xattr_total_size && charged_bytes > inode.charged_xattr_bytes &&
        inode.id != kRootInode) {
      const uint64_t growth = charged_bytes - inode.charged_xattr_bytes;
      RIDGE_TRY(shard.get_quotas().check_inode_growth(context.transaction, inode,
                                                      {.byte_count = growth, .stored_bytes = growth}));
    }
    inode.charged_xattr_bytes = static_cast<uint32_t>(charged_bytes);
  }
  if (request.value) {
    context.transaction.put(std::move(key), *request.value);
  } else {
    context.transaction.erase(std::move(key));
  }
  inode.xattr_list_size = static_cast<uint32_t>(list_size);
  inode.xattr_total_size = static_cast<uint32_t>(total_size);
  inode.change_time = context.now;
  shard.get_inodes().store(context.transaction, inode);
  return EmptyReply{};
}

}  // namespace

void erase_xattrs(Transaction& transaction, const Inode& inode) {
  for (const std::string& name : list_names(transaction, inode))
    transaction.erase(make_xattr_key(inode.id, name));
}

Task<Result<GetXattrReply>> handle_get_xattr(Namespace& services, const Identity& identity,
                                             GetXattrRequest request) {
  const auto get_xattr = [&](RequestContext& context) -> Result<GetXattrReply> {
    RIDGE_ASSIGN(const Inode inode,
                 load_unlocked_inode(services.shard, context.transaction, request.inode_id));
    RIDGE_TRY(check_xattr_access(context.caller, inode, request.name, kReadAccess));
    std::optional<std::string> value;
    if (inode.xattr_list_size > 0) value = context.transaction.get(make_xattr_key(inode.id, request.name));
    if (!value) return make_no_attribute_error(inode.id, request.name);
    return GetXattrReply{std::move(*value)};
  };
  co_return co_await services.shard.run_read<GetXattrReply>(identity, request.header, request.inode_id,
                                                            get_xattr);
}

Task<Result<ListXattrsReply>> handle_list_xattrs(Namespace& services, const Identity& identity,
                                                 ListXattrsRequest request) {
  const auto list_xattrs = [&](RequestContext& context) -> Result<ListXattrsReply> {
    RIDGE_ASSIGN(const Inode inode,
                 load_unlocked_inode(services.shard, context.transaction, request.inode_id));
    ListXattrsReply reply{list_names(context.transaction, inode)};
    std::erase_if(reply.names, [&](const std::string& name) { return !is_visible(context.caller, name); });
    for (const char* name : {kAccessAclName, kDefaultAclName}) {
      if (find_acl(get_permissions(inode), name)) reply.names.emplace_back(name);
    }
    return reply;
  };
  co_return co_await services.shard.run_read<ListXattrsReply>(identity, request.header, request.inode_id,
                                                              list_xattrs);
}

Task<Result<EmptyReply>> handle_set_xattr(Namespace& services, const Identity& identity,
                                          SetXattrRequest request) {
  co_return co_await services.shard.run_mutation<EmptyReply>(
      identity, request.header, request.inode_id,
      [&](RequestContext& context) { return set_xattr(services.shard, context, request); });
}

}  // namespace ridge
