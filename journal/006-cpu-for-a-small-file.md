# CPU for a small file

## Problem

The goal is 0.3 ms of CPU in all processes, until the file is protected. `small` with 1,000 processes takes about 0.5 ms
at scale 0.35, and 0.75 ms at scale 1 ([055](055-bursts-at-full-size.md)).

A file needs four requests: its blob, its commit, the resync task and the copy. Batched, a small request costs 1.2 µs on
both sides together, and alone 22 µs ([020](020-real-runtime.md)). An empty file costs 25 µs on the metadata nodes when
batches are large. So the code's own floor is far below the goal, and the rest is the price of small batches.

## Profile

`--workload small --scale 0.35 --storage 600 --clients 400`, from the first create until protected, on a busy machine.
Percent of each role:

| Role | µs for a file | User code | Sockets | epoll | Page faults | Disk | Largest function of ours |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Storage | 270 | 50 | 18 | 8 | 14 | 4 | CRC32C, 3.1 |
| Metadata | 162 | 67 | 19 | 4 | 4 | 4 | B-trees, 6.2 |
| Client | 107 | 57 | 20 | 10 | 8 | | Slice vectors, 2.3 |

Nothing stands out. Thirty processes share each core, so each wake-up probably starts with cold caches; cache misses were
not counted.

## Attempts

| Attempt | Its own gain | Kept |
| --- | --- | --- |
| epoll without Asio ([020](020-real-runtime.md)) | 11% of an unbatched request | Yes |
| Cheaper Raft rounds ([041](041-log-and-batching.md)) | 30% of a round | Yes |
| Direct-I/O buffers from huge pages | See [053](053-huge-page-buffers.md) | Yes |
| Fewer Raft rounds, below | None | No |

Nobody waits for the commit of a resync result, so its batch can stay open for 20 ms. And a put whose blobs took 500 ms can
wait for the next multiple of 16 ms of the wall clock, so that the commits of all clients arrive together. Metadata CPU
for a file, with storage CPU in brackets as a gauge of the machine's noise, in two alternating runs:

| Version | µs |
| --- | --- |
| Neither | 198 (341), 133 (259) |
| Delayed batches | 140 (261), 162 (272) |
| Both | 138 (255), 158 (269) |

Wrong guess: at 500 µs a round and 600 commits a second for each shard, rounds seemed to be most of the metadata CPU. But a
target finishes many blobs of one client with one sync, so commits already arrive in groups. The code is commit `a489a0d`,
removed by `78e9566`.

Not tried: profile-guided layout of the code, and fewer metadata replicas than five.
