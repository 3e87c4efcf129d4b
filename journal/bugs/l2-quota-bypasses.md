# Four ways past a quota

**Found by:** A model that did not write the code.

**Symptom:** A tree with a limit of 10 MiB stored several times as much.

**Cause:** Byte counts wrapped at 2^64. A split was charged with the file's size, not the mirror's. The mark of a failed save extended a file without a check. A removed directory was in no tree.

**Fix:** Counters have 128 bits, and comparisons saturate. A split is charged with its mirror. A mark whose extension cannot be reserved within 5 s adds one lost byte instead. Unlinked files keep the counter of their directory, which follows its innermost remaining tree. A counter that had wrapped before the upgrade is counted anew (`test_overflowed_usage_is_recomputed`): each shard sums its sizes once, and only one with 2^63 bytes or more erases its counters. Recounting every shard would have made all writes under a quota wait.

**Not changed:** a file that is extended, unlinked and then filled is not charged. Four open files of 8 MiB each fit a limit of 10 MiB in that way, as they do if they are filled before the unlink.
Quotas count sizes, and an unlink frees the size at once, as docs/quotas.md says. Otherwise removing a file would not free its quota for seconds after each use.

**Tests:** `tests/integration/mount/test_mount_quota_limits.py`.

**Cost:** Two stored fields in each counter. After the upgrade, `quota get` and moves into a tree wait for one scan of the inodes. Speed was not measured.
