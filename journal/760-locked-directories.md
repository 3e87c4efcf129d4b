# A locked directory is reached by its descriptor

A target opened, renamed and removed its files by path, and checked the path before each change of a name. The recovery had
no such check, and [erased a disk](bugs/disk-swap-during-recovery.md) that appeared at the path. Each check also left a window.

| Option | Result |
| --- | --- |
| One more check, in the recovery | Rejected: it leaves the windows, and the next caller can omit it. |
| Paths below /proc/self/fd | Rejected: messages lose the path, and descriptor numbers are reused. |
| A directory handle in the `FileSystem` interface | Rejected for a bug fix: each helper and both file systems change, and a caller can still pass a path. |
| The real file system resolves the path of a locked directory to its descriptor | Chosen. |

Only the last was built. While the lock is held, each operation on the directory or an entry uses `openat` and its relatives.
That covers the superblock, the list files and the version files without a change to their code. `get_identity` still resolves
the path, so the server notices a change and opens what it finds. The queues belong to the directory's device and inode, so a
new disk does not wait for the threads of a hung one.

The first version failed `test_read_only_disk_serves_reads_and_is_reported`: after a read-only bind mount was removed, the
descriptor stayed on that mount, with the same device and inode as the path. So the identity now includes the mount.

The binding belongs to the runtime of the thread that took the lock, and does not cover subdirectories. A target has one thread
and no subdirectory; a metadata node gains nothing. The simulated disk has no such binding, because its directories cannot move.

The cost is one more idle thread for each target, and a hash lookup for each operation on a name. It was not measured.
