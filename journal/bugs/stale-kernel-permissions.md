# The kernel checked permissions against an old mode and owner

**Found by:** A tester, in 2064d41, which gave shared mounts `default_permissions`.

**Symptom:** After another mount's `chmod` or `chown` had returned, calls were granted or refused by the old values. The shards still checked every open and change, so the wrong grants were those of calls that only the kernel checks, such as `access`.

**Cause:** Attribute timeouts are zero, but the kernel has three ways to keep old values.

1. `fchmod`, `fchown` and `futimens` check the cached owner without any request: EPERM every time.
2. It discards the reply to a getattr if a write finished meanwhile: 37 of 100 `access` results were wrong beside two writers.
3. Each refresh of any file made it discard the concurrent replies for the root: 19 of 1,000 were wrong.

**Fix:** A change of a file's mode or owner recalls its content leases, so the kernel has the new values before the call returns. After a failover, the mount compares change times as well as generations; comparing modes would miss a change back. An open refreshes the file if its mode or owner differs from the last reply. A refresh gets the root's last attributes instead of a placeholder and a notification, and the getattr that first sees new ones waits until the kernel has them.

Removing `default_permissions` would have fixed all three, but shows the names in private directories to every user again.

**Open:** Case 1 remains for directories and special files, which have no content lease. `fchmod` gave EPERM even while the mount was stopped, so no reply can prevent it: the `chown` would have to wait for a refresh.
The kernel opens a FIFO or device without a request, so that takes a lease on every inode that it has looked up, or for directories a stored open for each `opendir`. Neither was built. From reading, a check of a directory that a call reaches without a lookup, such as its working directory, can also be displaced once by an older concurrent reply. That was not reproduced.

It is no limit of the kernel. `fuse_do_setattr` (Linux 6.12, fs/fuse/dir.c:1930) calls `setattr_prepare` on the cached owner before any request, and `fuse_reverse_inval_inode` (fs/fuse/inode.c:544)
does not change that owner. But a helper thread's lookup does, so a recall can precede the call. A design that needs no stored open, also not built:

- A mount keeps its content leases valid on each shard of which it has an open directory, or references a FIFO or device.
- A change of such an inode's owner recalls it from all content holders of the shard, because the shard does not know which have it.
- A holder refreshes a directory with `DirectoryRefresher`, and a special file through the hidden directory.

It was rejected for its costs, by reading. The first `opendir` on an idle shard would wait for a stored holder, a recall of all files and a second read, in place of no request.
`chown -R` and `rsync -a` would send each mount a recall for each directory. To keep one request, the lookup itself must grant the lease, store the holder and record the open.

**Tests:** `tests/integration/mount/test_mount_permission_changes.py`, with the open case expected to fail, and `ChangesOfTheModeWaitForTheRefreshAcrossFailovers`. `PagesOutlastChangesOfTimesAndMirrors` used a `chmod` as its harmless change, and now sets a time.

**Cost:** `chmod` and `chown` of a file that another mount has open drop that mount's pages, and wait as a save does: up to 3 s if it is dead. Speed was not measured.
