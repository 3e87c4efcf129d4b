# Restores and splits gave set-ID bits and private bytes to other users

Found by model-run checks with two users.

**Symptom.** A directory's owner restored root's removed set-user-ID program and ran it. It also restored a removed hard link, and read
what was written later. A file that only its directory had kept private returned after that directory was opened. A split gave
earlier contents a later set-group-ID bit, and showed bytes that were overwritten before a move out of a private directory.

**Cause.** A trash restore checked neither the inode nor the destination. A split noticed only changes of the file's own read permissions.
A hard link through the library also lacked Linux's rule for set-ID programs.

**Fix.** [One set of rules](../701-permissions-of-restored-contents.md), applied in the transaction that commits.

**Test.** `TrashPermissions` in `tests/unit/trash`, and `EarlierContents` in `tests/unit/security`.

**Cost.** Earlier contents need a `chmod` to become readable again. Only root and the owner can restore one of several hard links.
