#pragma once

// POSIX permission rules. They are pure.

#include "meta/inode.h"
#include "protocol/session_messages.h"

namespace ridge {

// The user that a request acts for, after authentication.
struct Caller {
  Credentials credentials;
  bool is_user_key = false;  // Otherwise the key may assert any uid.
  uint64_t key_id = 0;
  uint32_t secret_generation = 0;  // Of a user key.
  InodeId writable_inode_id{};  // The file for which the request has a valid RequestHeader::open_capability.
  InodeId readable_inode_id{};  // The same for RequestHeader::lookup_capability.
};

Caller make_caller(const Identity& identity, const Credentials& asserted_credentials);
// `caller` has a user key.
Identity make_capability_holder(const Caller& caller);

// True for root, and if the caller's kernel made the checks.
bool is_privileged(const Caller& caller);
bool is_group_member(const Caller& caller, uint32_t group_id);

// Checks the mode bits and the ACL. Returns kPermissionDenied.
Status check_access(const Caller& caller, const Inode& inode, AccessMask access);
Status check_access(const Caller& caller, const Attributes& attributes, AccessMask access);
// For reading or writing the contents of a file that the caller has opened, possibly before its mode changed.
// A key that may assert any uid passes, and so does the file's owner.
Status check_content_access(const Caller& caller, const Inode& inode, AccessMask access);
// Returns kNotPermitted unless the caller owns the inode or has CAP_FOWNER for it.
Status check_owner(const Caller& caller, const Inode& inode);
bool may_act_as_owner(const Caller& caller, const Attributes& attributes);

// True if the directory is sticky, so that the caller may only remove or replace its own entries.
bool is_removal_restricted(const Caller& caller, const Inode& directory);

// Sets the owner, mode and ACLs of a new inode, whose type is set, with the rules of set-group-id
// directories, default ACLs and the umask.
void set_initial_ownership(const Caller& caller, const Attributes& directory, uint32_t mode, Inode& inode);
// Checks the rules of chmod(2), chown(2), truncate(2), utimensat(2) and acl(5), and applies all of `change`
// but the size. After an error `inode` is unchanged.
Status apply_attribute_change(const Caller& caller, const AttributeChange& change, WallTime now,
                              Inode& inode);
// Returns `requested_time` if it is set and `caller` may set the inode's times, and otherwise `now`.
WallTime select_modification_time(const Caller& caller, const Inode& inode,
                                  std::optional<WallTime> requested_time, WallTime now);

// Returns `layout` for a reply. A user key must not learn another client's session id, which it could
// register first on another shard.
FileLayout redact_layout(const Caller& caller, FileLayout layout);
// Sets the modification and change times, and clears the set-id bits as a write by `caller` does.
void record_content_change(const Caller& caller, WallTime now, Inode& inode);

}  // namespace ridge
