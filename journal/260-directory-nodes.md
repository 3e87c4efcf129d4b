# Directories that another client moved (W6), and the flags of FUSE_INIT (W12)

## Moved directories

A FUSE node id was the inode id. Linux keeps one dentry for a directory's inode. When a lookup finds that inode below another
parent, `d_splice_alias` moves the dentry, but only with `trylock` on the superblock's rename mutex and on the old parent. If
either is taken, the result is ESTALE. A `rename` holds that mutex itself while it looks up its source, so it failed every time.
If the stale dentry is an ancestor of the new parent, the result is ELOOP, which the kernel does not retry.

| Option | Outcome |
| --- | --- |
| Invalidate the old name before replying | Rejected by reading. The notification takes the old parent's lock, which the caller can hold. And a dentry that a descriptor or a working directory pins stays the inode's alias |
| A node id that is a hash of the path | Rejected by reading. After a rename on the *same* mount the next lookup would return another id. The kernel then unhashes the dentry, and `getcwd` below it fails |
| A table with one node for each (parent node, inode), which follows the mount's own renames and the kernel's FORGET | **Kept.** The kernel is never asked to move anything. It costs an entry for each directory in the kernel's inode cache |

The table alone loses one thing that 22a004f had: a lookup of the new path moved the dentry, which corrected `getcwd` and `..` of
processes inside. So the mount still asks for a move when all of these hold:

- Some process has called `chdir` into the subtree. FUSE shows that as an ACCESS request for X_OK.
- The table proves that there is no loop.
- The caller is in `openat`, `stat` or `chdir`, which repeat the path walk once after ESTALE, and has not used that retry.
  `mkdir`, `link` and `symlink` do not retry the lookup of their last component, so "always try once" would have turned EEXIST
  into ESTALE.

FUSE does not say whether the move worked. The thread's next request does: it addresses the moved node, or starts the walk again.
Until then nobody else gets that node. One case is misjudged: a relative path that descends from the moved working directory
and climbs out again (`sub/../../new/d`) while the rename mutex is taken. It behaves as on 22a004f.

## Flags

libfuse 3.14 accepts `FUSE_CAP_HANDLE_KILLPRIV` and `FUSE_CAP_PARALLEL_DIROPS` in `want`, and never copies them to the reply.
The mount now writes the whole flag word of the reply itself, logs it, and a test compares it with the expected set.

The flag alone does not fix `write`: the shard cleared the set-id bits at the commit, with the credentials of whoever *opened*
the file. Siblings found and fixed: a descriptor that root opened and another user inherited; `fallocate` that does not
extend; the set-group-id bit without group execute for a user outside the group; and `chown(-1, -1)`, which arrives as an empty
SETATTR once the flag is on.

Neither Debian 12 nor conda-forge packages pjdfstest, so it was not run. `test_mount_negotiation.py` covers what its
`chmod/12.t` is reported to check: a write by a non-owner to modes 04777, 02777 and 06777, seen by `fstat` and `stat` before the close.
