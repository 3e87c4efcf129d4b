# When a disk is gone

**Problem.** Each registration of one disk declared lost the target that last had its directory. After a reboot that
rotated the mount points, the first disk of each server to open failed an intact one. An empty directory always became
a new disk, also if it was the bare mount point of a disk that was only late. Both were shown with real processes.

**Decision.** The root group decides from all directories of the server, in the registration that commits.

- The threads of a server share `ServerDisks`, and each registration carries it. A target is declared lost only if each
  directory holds a distinct open disk, and none is the target's. Otherwise the failure delay runs.
- Each registration stores the mount point of its directory (`statx`, `STATX_ATTR_MOUNT_ROOT`). An empty directory on a
  file system above the recorded mount point of an absent disk is refused. The same rule covers metadata nodes.
- A metadata node compares the inode of its directory every 2 s, before it reopens its store, and while it waits to join.
  The wait mattered most: after a full stop, two of three nodes wait for the third, which waited for them on the bare
  mount point, and would then have written its new id over the identity on the mounted disk.

| Option | Why not |
| --- | --- |
| Never fail a replaced disk at once | Repair after each disk replacement would start ten minutes later |
| Open all disks, then register once | One hung disk would keep the others offline |
| Let the root group collect the directories | It cannot tell this run's entries from the last run's without a process id in each record |
| Read `/etc/fstab` | It misses mount units, ZFS and containers |
| Compare `st_dev` | It changes across boots and with a replacement disk, and is equal for a bind mount |
| `RequiresMountsFor` for storage disks | One dead disk would stop the whole server. The metadata unit has it |

**Left open.** A disk that has never registered as a mount of its own cannot be told from a wiped directory. It is replaced, and returns
once it is mounted. For up to 2 s after such a mount, a metadata node can still create files by path on the mounted disk.
