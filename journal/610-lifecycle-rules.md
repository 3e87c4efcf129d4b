# Lifecycle rules

A store of a billion files must convert each run after hours and expire it after months, without a scan for each cycle, without slowing a burst or a read, and without ever expiring a file early.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How to find the due files | A periodic tree job; an index key for each file; a key for each group of 128 inode numbers | Groups. A tree job reads everything in each cycle, and a key for each file adds a write to each create. One writer's files have consecutive numbers and become due together |
| Where a rule is | On the directory, inherited like a policy; in the quota table; in a table of its own | Its own table. An inherited copy is wrong after a move. The quota table would make each user's `set` visit every directory, and serialize moves between rules |
| Moved trees | Lock moves, as quotas do; check the path when a file is due | The expiry's transaction validates the path, as a tree job's step does. A move only queues a walk of the moved tree |
| Where uses are stored | `Inode::access_time`; the group's record | The record. A store of the inode recalls its leases, and a restart read would rewrite 40 million inodes |
| Uses in a failover | Lose the last seconds; count all files as used; commit each use; a marker for each group | The marker. Losing a use expires a file a whole delay early. Resetting all files means that a cluster with monthly failovers never expires anything |
| The clock | Wall time; monotonic run time; the slower of the two in steps of 250 ms | The slower. It also omits shutdowns and pauses. Only the age of an existing file for a conversion comes from the wall clock, because an early conversion loses nothing |
| Opens under a lease | Count each lease as a use; give `stat` a lease without the layout; let clients report opens | Reports, in the keep-alive that also ends the lease's presumed open, so none is missed. With the first, a nightly `find` keeps everything. The second (d3ba65cc) defeated the mount's prefetch: 2.6 to 3.1 ms for each small file instead of about 0.5, at a load of 80. It remains only for files that are due |
| A release beside writers | Hold the writers, as `mirror convert` does; start the delay again | Start again. A file that is being written belongs on flash |
| One queue or three | | Three. With one, conversions that wait for a full pool would block the expiry that frees it |

## Wrong guesses

- `TargetInfo::is_rotational` looked like the test for small files. It follows the pool's name, so a local cluster's `disk` pool has it.
- The first workload read a directory's other files once one had expired, and never met an expiry: on one shard it is a single transaction. Files whose name is on another shard, and slow metadata disks, find `expiry-ignores-read` in the second seed.
- No workload found a planted bug that omits the path from an expiry, because the rename is slower than the expiry. Only `tree-step-ignores-path` tests that mechanism.

## Measurements
