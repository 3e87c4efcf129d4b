# Two mounts both won one rename

Found by a model that did not write the code. Workers claimed 70% of their jobs twice with `rename(queue/N, running/N)`.

**Cause.** The other mount's rename fell between the kernel's two lookups. They gave one inode, so `vfs_rename` returned
0 without a request.

**Fix.** When a thread's consecutive lookups give one inode under two names that are not hard links, the second gets
ENOENT, and the shard decides the rename. With `default_permissions`, only a rename makes two lookups without a getattr
in between. Other mounts read the call's paths. If that is refused, the lookup gets ESTALE once. That is not enough if
the kernel had the new name cached, or if callers share thread id 0; a second ESTALE would fail an innocent `stat`.
These two cases remain, by reading.

**Test.** `test_mount_rename_races.py`.

**Cost.** Not measured.
