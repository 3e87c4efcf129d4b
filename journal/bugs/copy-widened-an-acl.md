# A copy granted more than its source's ACL

With an ACL, the group bits of a mode are its mask. `ridge cp` copied them as the group's rights, so a group that the ACL denied
could read the copy. Replacing them by the group's entry is not enough: a named user with fewer rights may be in the group or
among the others, and a named group's members among the others. So each class gets the intersection of all entries that can apply to
its members. The cost is one `getxattr` for each local source with group or other bits. It was not timed.
