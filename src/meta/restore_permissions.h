#pragma once

// Who may give contents a name or a file again, and with which mode. Permissions only describe the present,
// so what returns must not gain a reader or a set-id bit from a later change. The rules are pure.

#include "meta/permissions.h"

namespace ridge {

// Linux's fs.protected_hardlinks rule: a link must not keep a file that its creator could not change.
Status check_link_target(const Caller& caller, const Attributes& target);

// Returns the mode for a file that gets the contents which `inode` had at `generation`, by a split or a
// restore of a lost file. While `inode` is open, unsynced writes may have overwritten its present contents.
uint32_t get_mode_for_generation(const Inode& inode, Generation generation, bool is_open);

// The state at the removal of a name.
struct NameRemoval {
  WallTime change_time;  // Of the inode, including the removal.
  Permissions directory_permissions;
};

// Returns the mode with which `inode` gets the removed name in a directory with `destination_permissions`, or
// kRefused.
Result<uint32_t> get_mode_for_restored_name(const Caller& caller, const Inode& inode,
                                            const NameRemoval& removal,
                                            const Permissions& destination_permissions);

// False if no user other than the owner has gained the permission to search the directory.
bool may_add_searchers(const Permissions& before, const Permissions& after);

}  // namespace ridge
