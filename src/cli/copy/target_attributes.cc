#include "cli/copy/target_attributes.h"

#include <sys/stat.h>

namespace ridge {
namespace {

// A file keeps each set-id bit only with the id that it refers to.
AttributeChange make_change(const Attributes& source, bool keeps_user, bool keeps_group) {
  AttributeChange change{.modification_time = TimeChange{source.modification_time}};
  if (keeps_user) change.user_id = source.user_id;
  if (keeps_group) change.group_id = source.group_id;
  if (source.type == FileType::kSymlink) return change;
  const bool is_directory = source.type == FileType::kDirectory;
  change.mode = source.mode & (ACCESSPERMS | (keeps_user ? S_ISUID : 0) |
                               (keeps_group || is_directory ? S_ISGID | S_ISVTX : 0));
  change.access_acl = encode_acl_xattr(find_acl(get_permissions(source), kAccessAclName));
  if (is_directory) change.default_acl = encode_acl_xattr(source.default_acl);
  return change;
}

}  // namespace

TargetAttributes make_target_attributes(const CopyArguments& arguments, const Credentials& user,
                                        const Attributes& source, std::vector<Xattr> xattrs) {
  const uint32_t mode_mask = source.type == FileType::kDirectory ? ACCESSPERMS | S_ISVTX : ACCESSPERMS;
  TargetAttributes target{.mode = restrict_mode_to_acl(source.mode, source.acl_entries) & mode_mask,
                          .should_overwrite = !arguments.should_keep_existing};
  const bool is_stream = source.type != FileType::kRegular && !arguments.is_recursive;
  if (is_stream) target.mode = DEFFILEMODE;
  if (is_stream || !arguments.should_preserve) return target;
  target.modification_time = source.modification_time;
  if (arguments.should_archive) {
    target.changes = {make_change(source, true, true), make_change(source, false, true)};
    // The group bits are meant for another group.
    if (source.group_id != user.group_id) target.mode &= S_IRWXU;
    if (!xattrs.empty()) target.mode |= S_IWUSR;
    target.xattrs = std::move(xattrs);
  }
  target.changes.push_back(make_change(source, false, false));
  return target;
}

}  // namespace ridge
