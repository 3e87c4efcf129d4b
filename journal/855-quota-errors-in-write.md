# Quota errors come from `write`

Programs such as SQLite [rely on a successful `write`](bugs/sqlite-checkpoint-at-quota.md), because a local file system charges the quota there.
A mount saved a write at once only if its file was within 16 KiB of a limit at the open.

This decision alone still lost SQLite's commits, even with one mount, because nothing sets the room aside. [896](896-growth-under-quotas.md) amends it.

## Decision

The reply to an open for writing carries the room that the file's shard has reserved in the file's quotas. The mount subtracts all that it buffers, for any file.
If a write does not fit, or the number is over a second old, it asks again. If the write still does not fit, the mount saves the earlier writes, and then this one.
That save renews the reservation or fails, and its failure discards nothing that had succeeded. A file without a quota asks again after a minute.

The same path runs if the pool lacks space for the mount's unsaved bytes, by the last cluster map.

## Rejected

| Alternative | Reason |
| --- | --- |
| The limit less the last known usage | A shard may never have polled its peers, so that number can be far too high |
| The room at the open alone | SQLite's log takes the room while its database is open |
| Saving each extension of a locked file | HDF5 locks every file, and programs without locks would stay exposed |
| A reservation for each mount | It would be exact, but 2,000 mounts would need recalls, and a dead one would hold room |

## Cost

A file that is written within a second of its open, and fits the reservation, costs no further request. A longer writer under a quota sends one read a second, and waits for a failover.
Near a limit, or under a quota that is small beside the mount's write buffer, each extending write costs a read and a save.
A quota no longer provokes a late failure by itself, so the tests of failed saves open their files before those have a quota.
