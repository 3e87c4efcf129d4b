# A write buffer in front of RocksDB

## Problem

Every replica applies every create. At 400,000 creates a second and five replicas, each microsecond of a follower is
two cores. The first version spent 5 to 10 µs there on three puts. About 60% of the profile was RocksDB's skip list
and its comparator. Debian's build has assertions on, and its shared library calls `__tls_get_addr` in every
comparison (11% of the profile).

## Options

`replica_benchmark --concurrency 20000 --seconds 5`, three replicas, three alternating runs, load average 15 to 22
on 32 cores. CPU is in µs for a transaction.

| Store | Transactions a second | Leader | Follower | Process |
| --- | --- | --- | --- | --- |
| Memtable, shared library | 67,000 to 84,000 | 8.2 to 10.1 | 4.7 to 7.2 | 26 to 31 |
| Memtable, static library, insert hints by key prefix | 88,000 to 100,000 | 7.0 to 8.3 | 3.7 to 4.3 | 20 to 23 |
| Own write buffer, ingested as files | 173,000 to 213,000 | 4.7 to 5.7 | 1.0 to 1.2 | 14 to 16 |

Separately, in single runs on a busier machine, a follower took 8.3 µs at first, 7.0 with hints alone, and 6.0 with
the static library alone. The third row also applies entries after sending messages instead of before.
The second row is the commit "Test Raft under random faults, and let non-voters campaign".

A custom `MemTableRep` was rejected without a measurement: its iterators must live in an arena whose header is not
installed, and its lookup takes a private type.

The write buffer is a B-tree whose slots hold the first 16 bytes of the key as integers. Batches arrive sorted, so most
insertions hit the hint. An overwrite replaces its slot, so a counter that every entry writes costs one key in the file.
A background thread writes a full buffer with `SstFileWriter` and ingests it. Only public interfaces are used, and a
write stall is simply "three buffers are waiting".

What remains is flat. The largest item is LZ4, at 6%.

## Tombstones

A queue that is scanned from its head passes every erased key again. With the memtable, `--workload queue` ran at
2,100 transactions a second and blocked the loop long enough for an election. The store now remembers up to 256 ranges
that a slow seek found empty, and a put shrinks them. The workload runs at 10,000 a second with no election. What is left
is the tombstones of the leader's uncommitted batches, which are bounded but not skipped, so queues should still be
read from a cursor.
