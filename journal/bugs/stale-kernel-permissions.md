# The kernel checked permissions against an old mode and owner

**Found by:** A tester, in 2064d41, which gave shared mounts `default_permissions`.

**Symptom:** After another mount's `chmod` or `chown` had returned, calls were granted or refused by the old values. The shards still checked every open and change, so the wrong grants were those of calls that only the kernel checks, such as `access`.

**Cause:** Attribute timeouts are zero, but the kernel has three ways to keep old values.

1. `fchmod`, `fchown` and `futimens` check the cached owner without any request: EPERM every time.
2. It discards the reply to a getattr if a write finished meanwhile: 37 of 100 `access` results were wrong beside two writers.
3. Each refresh of any file made it discard the concurrent replies for the root: 19 of 1,000 were wrong.

**Fix:** A change of a file's mode or owner recalls its content leases, so the kernel has the new values before the call returns. After a failover, the mount compares change times as well as generations; comparing modes would miss a change back. An open refreshes the file if its mode or owner differs from the last reply. A refresh gets the root's last attributes instead of a placeholder and a notification, and the getattr that first sees new ones waits until the kernel has them.

Removing `default_permissions` would have fixed all three, but shows the names in private directories to every user again.

**Directories, FIFOs and devices** had no content lease, so case 1 remained for them. `fuse_do_setattr` (Linux 6.12, fs/fuse/dir.c:1930) calls `setattr_prepare` on the cached owner before any request, and
`fuse_reverse_inval_inode` (fs/fuse/inode.c:544) does not change that owner. Only a reply does, so the `chown` must wait for a refresh.

The first fix recalled all content holders of the shard. [Owner watches](../635-owner-watches.md) have replaced it.

**Overlapping changes.** The kernel applies the reply to a setattr even if it has newer attributes. After two mounts' `fchown` of one directory or FIFO, one of them kept the loser's owner, and
refused the winner. A setattr now reads the inode again if any change of an owner has arrived meanwhile, and a refresh waits until the caller of the last setattr has run. Regular files did not show it.

**The mount point.** A path that ends at the root gets no lookup, so `chmod` checked the cached owner, and cleared the set-group-ID bit by the cached group. A mount now watches its root from its start.
By the code, that costs an idle mount one poll every 10 s and one renewal every 5 s; it was not measured. The root of a bind mount has the limit of `O_PATH`.

**Renamed directories.** The refresh skipped a node whose name was reused. It now looks up the directory's current path, which renames or moves the node. And the shard announces no change to its writer,
whose kernel can have a second node of a moved directory. A setattr now refreshes the other watched nodes before its reply.
A node that no lookup returns any more stayed outdated until [a later fix](owner-of-unreachable-directory.md). `open_by_handle_at` would reach it, but the mount disables file handles. A lookup under a hidden name would change its `..` or its path.

**Remaining:** `fchownat` on an `O_PATH` descriptor checks the earlier owner, in every run. Its open is an ordinary lookup, or no request at all with leases, and its close sends nothing.
A fix would have to watch every inode in the kernel's cache, or drop `default_permissions`. It is in docs/limits.md.

**Tests:** `tests/integration/mount/test_mount_permission_changes.py`, and `ChangesOfTheModeWaitForTheRefreshAcrossFailovers`. `PagesOutlastChangesOfTimesAndMirrors` used a `chmod` as its harmless change, and now sets a time.

**Cost:** `chmod` and `chown` of a file that another mount has open drop that mount's pages, and wait as a save does: up to 3 s if it is dead. Speed was not measured.
