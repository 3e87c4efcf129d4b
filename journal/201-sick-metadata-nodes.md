# Slow, full and half-connected metadata nodes (S4, S7, S9, S10)

## A blocking read (S7)

Transactions read the store synchronously and cannot be undone. One table read that took 3 s stopped the thread's heartbeats.

| Option | Verdict |
| --- | --- |
| Asynchronous transactions | Every handler relies on not suspending |
| Throw on a cache miss, warm the cache, run the body again | Bodies change memory between their reads, and background transactions have no retry |
| Cache-only reads, with each miss on a helper thread | Two thread switches for every block, also for one in the page cache |
| `preadv2(RWF_NOWAIT)` first | Needs a second descriptor, and a way to redo half of an iterator step |
| A thread that only sends heartbeats | The other shards of the thread still wait |
| A standby thread takes over the loop, without the blocked shard | Chosen. A fast read costs two uncontended locks |

Only the last was built. A coroutine inherits a `TaskDomain` from its `TaskGroup`, and a shard's handlers yield once so that no connection is on
their stack. Code outside the shard checks `is_group_blocked`, and `begin_transaction` asserts it.

Three nodes, with `strace -e inject=pread64:delay_enter=...:when=1` on one, one run each on a busy machine:

| Version | Delay | Groups of that node that changed their term | Writes that started 0.7 s into the delay waited |
| --- | --- | --- | --- |
| 22a004f | 3 s | 3 of 3 | 0.3 to 0.4 s |
| Standby | 3 s | 0 | 2.4 s |
| Standby | 8 s | 3 of 3 | 3.1 to 3.4 s |

So this is a trade-off: a request that needs the blocked shard now waits for the read, where an election used to rescue it. In these runs all twelve
writes had one parent directory. In two more with twelve top-level directories, two writes waited 2.4 s and the other ten at most 0.11 s.
A read that hangs costs about 4 s, which is above G9. `read_timeout` (2.5 s) sets
both figures, and cannot meet G9 while a read of 3 s causes no election.

`BlockedRead.StopsOnlyItsOwnGroup` ran ten times with the runtime and the replica code under TSan. Its one report is between an iterator and
`Version::Unref` inside RocksDB, whose reference counts TSan cannot see in Debian's build.

## One-way partitions and slow disks (S4)

`MetadataFaultTime`, 30 seeds each, virtual time. A node that cannot send cost under 3 s. A node that cannot *receive* kept sending heartbeats until
it stepped down after 2 s, and only then did the election timeout start: up to 3.3 s, over 3 s in 7 to 13 seeds. A leader now falls silent after 1 s
without a quorum, and no seed exceeds 3 s. The 7 s measured on real machines was not reproduced.

A leader commits without its own log, but a stalled store stopped it for good. It now hands over after 1.2 s. The first version also handed over when
all stores stalled, because the leader reached its threshold first; followers now report a stall at once.

## A full disk (S7)

Restarting the thread on ENOSPC needs space itself, since the checkpoint copies every unflushed entry. So the log and the ingestion wait in place, and
segments shrink with the free space. The reserve file is released only at exhaustion, because a program that fills the disk would consume it earlier.

## Snapshots (S9) and the replica count (S10)

Sixteen parts are in flight, read on a helper thread, and the log after the snapshot is pinned up to eight times the usual bound.

22a004f stored the default replica count like a configured one. A stored count that equals the default for the initial nodes now counts as the default.
Removing a node must shrink the groups again, or "add two, remove two" would be refused.
