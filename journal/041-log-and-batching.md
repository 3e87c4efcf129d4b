# One log for a thread, and how entries are batched

## Truncation

All groups of a thread share one log, so that one sync covers them. An idle group must not keep old segments.

| Option | Verdict |
| --- | --- |
| Track the live entries of each segment, and copy stragglers forward | Needs an index and a cleaner |
| Start each segment with a checkpoint of all unapplied state, flush the store, remove the older segments | Chosen: the checkpoint is a few entries |

The log on disk is never read while the node runs. A lagging member is served from memory, or gets a snapshot.
Known limit: if a thread writes more than 256 MiB during a snapshot, the receiver needs another one.

## Huge transactions

A batch is cut into self-contained fragments that apply only once the last is committed. Writes are blind puts, so
replay is idempotent and the fragments need not reach the store atomically: the loop serves heartbeats between
them. Transactions of 500,000 files (about 87 MB) ran at 0.8 a second with no election, although each takes the
leader's thread 1 s of CPU.

Bug: a follower withholds acknowledgements while 32 MiB is committed but unapplied. The commit index could stop
inside a batch, which cannot be applied, so a batch above that bound never arrived in full. No random test had a
batch that large; it was found by reading and then reproduced. The commit index now stops only at batch ends.

## Small entries

At 4,500 transactions a second on five replicas, nearly all CPU is system calls for messages and syncs. The first
version sealed a batch in every loop iteration, up to four in flight. The second holds a batch below 128 KiB until
the previous entry commits. CPU of a transaction over all replicas, alternating runs
(`replica_benchmark --nodes 5 --concurrency 500 --think-time-us 100000`) on a busy machine:

| Run | Seal at once | Wait for the previous commit |
| --- | --- | --- |
| 1 | 170 µs, latency 9.1 ms | 162 µs, 6.1 ms |
| 2 (disk saturated by other work) | 153 µs, 67 ms | 132 µs, 103 ms |
| 3 | 218 µs, 6.5 ms | 154 µs, 7.0 ms |

The second is kept for its CPU. The latencies are too noisy to rank.

## Not tried

Segments are preallocated but not zeroed, so on ext4 each sync also writes extent metadata (8% of the CPU in the run
above). Zeroing ahead would double the log's writes, and recycling helps only after the first 128 MiB of a thread.
