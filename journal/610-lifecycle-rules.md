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

## Bugs that a tester found

| Bug | Cause | Fix, and the rejected options |
| --- | --- | --- |
| A tree left a rule for 14 s and returned. With a delay of 30 s, its file expired 9.9 s later | A use time was reset only when a visit saw a new rule id, and no visit saw the tree outside | Entry tokens, which the expiry's transaction compares. A walk after each move out would still miss a tree that returns before the visit. A walk that records uses would race with the expiry. The cost is one key for each directory that moves while rules exist, and a reset for a move within one rule |
| A mirror was deleted after `lifecycle remove` had returned | The rule was checked before the read of the remaining blobs, not in the deciding transaction | That transaction checks the rule, the name and the path. The request is root's, because the path check would otherwise need the author's search permission |
| A killed client blocked expiry for `orphan_retention`, 24 h | The retained opens of an expired session counted as use | They only keep the inode. The session's expiry is the last use, so a client that is paused for longer than the rule's delay can find the name expired |

The cost of these fixes was not measured.

## Measurements

All ran on one machine with 32 cores at a load of 45 to 100, with the data in memory. Each row alternated its two cases.

| Case | Without a rule | With one |
| --- | --- | --- |
| `cp -r` of 100,000 files of 4 KB, 16 shards, s | 8.26, 7.92, 8.92, 8.96, 8.92 | 8.34, 8.49, 8.39, 8.49, 8.52 |
| The metadata nodes' CPU during it, s | 3.13, 3.17, 3.25, 3.22, 3.56 | 3.10, 3.29, 3.27, 3.51, 3.53 |
| `cp -r` of 10,000 such files out of the store, s | 1.71, 1.37, 1.24 | 1.35, 1.39, 1.28 |
| A small file through a mount, ms | 9.2, 8.3, 8.7 | 9.5, 9.4, 8.4 |
| The same with `-o leases`, ms | 0.41, 0.38, 0.43 | 0.29, 0.51, 0.44 |

The burst's rule had a delay of an hour, so its groups were visited after the burst. The read rows compare two directories of one cluster.

`scripts/compressed-day` at d3ba65cc: 24 cycles of 5,000 files (250 MB) from 2 mirrors on 4 servers to 4+2 on 7, with a conversion after 2 s and an expiry after 30 s.
It took 212 s. No byte was wrong, `fsck` was clean, all 120,000 files were converted and expired, and the 20 that a reader used stayed.

| Step | First | Last | Range |
| --- | --- | --- | --- |
| Burst, s | 0.93 | 0.59 | 0.56 to 1.21 |
| Restart read, s | 1.08 | 0.95 | 0.79 to 2.48 |
| From the end of that read until the run is on disks, s | 4.3 | 4.7 | 2.5 to 5.2 |

The last burst took 0.64 times the first, and the slowest 1.30 times. The machine's load changed more than the store did.
