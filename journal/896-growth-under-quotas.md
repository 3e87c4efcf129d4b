# Growth under quotas

After [855](855-quota-errors-in-write.md), a model-run check still [lost SQLite's commits](bugs/sqlite-checkpoint-at-quota.md) in three ways: another mount took the room,
another file of the same mount took it, or the quota was new. The room that a shard reports is shared by its files, and other shards can reclaim it.

## Decision

- **A POSIX lock owner relies on no reported room.** Under a quota, each of its extending writes is saved before it returns. The kernel names the owner in each write.
  The rule covers all files of that process, because SQLite locks the database and the index but not the log. Without a known quota, it asks the shard before it begins to buffer growth.
- **A mount does not take its own room.** `GrowthLedger` has the unsaved growth of each file under a quota, and that of truncations in progress. A call that does not fit its shard's reservation
  first saves those files. It waits 5 s at most, and later calls skip a save that has stalled.
- **The estimate subtracts growth, not buffer memory.** The old one counted a file's own bytes twice, counted files without a quota, and missed truncations.

## Rejected

| Alternative | Reason |
| --- | --- |
| Room that is set aside for a mount | It is the only complete fix. It must survive a failover, and needs recalls among 2,000 mounts. It was not attempted |
| Accepting a buffered write beyond the limit | Writes never pass a limit, and a shard cannot check when a client accepted one |
| The rule for all processes of a mount with a lock | One database would slow a burst on that mount |
| Saving each extension of a lock owner without a quota too | It would close the case of a new quota, but give every SQLite user the cost of the last row below |

## Cost

One run each, on a loaded host with 16 shards (4 for SQLite), so only the requests are comparable. The burst has the same requests as before.

| Workload | Requests before | After |
| --- | --- | --- |
| 300 writes of 1 MiB, 1G quota (reads and saves) | 237 | 66 |
| 4,000 appends of 4 KiB, 100M quota (reads and saves) | 222 | 23 |
| 100 small SQLite commits in WAL mode, no quota | 1,101 | 1,202 |
| The same under a quota | 1,103 | 1,312 |
| One commit of 4 MB in WAL mode under a quota | 1,014 | 3,958 |
| The same with a rollback journal | 35 | 1,025 |

[Saves](../docs/consistency.md#saves) lists what remains. The tests of failed stores now exceed their quota from a thread that is another lock owner.
