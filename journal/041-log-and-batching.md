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

## The cost of one round

A mount's `fsync` waits for one round, and with small batches the rounds are most of the metadata CPU. Two changes:

1. **Zeros ahead.** Segments are preallocated but not written, so on ext4 each sync also wrote extent metadata. Zeroing
   whole segments would double the log's writes. Now only a batch of at most 32 KiB that reaches unwritten blocks adds up
   to 256 KiB of zeros, and large batches add none.
2. **Acknowledgements in replies.** A follower answered an append at once, and acknowledged it after its sync with a request
   of its own: four messages. It now holds the reply until it has acknowledgements, for at most 200 ms: two messages.

`replica_benchmark --nodes 5 --groups 1 --concurrency 1`, all versions running at the same time on a busy machine, three times:

| Version | Latency, µs | CPU of a round, µs |
| --- | --- | --- |
| Before | 1592, 1612, 1577 | 776, 733, 757 |
| 1 | 1201, 1332, 1036 | 650, 800, 523 |
| 1 and 2 | 1031, 1166, 1073 | 530, 528, 492 |

Wrong guess: that this would cut the CPU of a transaction at 4,800 a second too. It was 133, 153 and 130 µs before, and 142,
156 and 129 µs after, while latency fell from 3.3 to 3.6 ms to 2.2 to 3.0 ms. A group starts its next round as soon as the last
one ends, so cheaper rounds become more rounds.
