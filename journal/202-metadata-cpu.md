# Metadata CPU for a create (G6), and one durable step

## Profile

1,000,000 creates a second on 32 cores leave 32 µs for a create, clients and five replicas included. With 102,400 creates in flight, the largest items
on both sides were the resumptions of large coroutine frames, and the allocator that frees them: they leave the cache while the request waits. On the
metadata nodes' loops, four frames were 14% of the samples, jemalloc 9% and protozero's writer 5 to 6%.

## Attempts

| Attempt | Its own gain | Kept |
| --- | --- | --- |
| An encoder on a flat buffer | 894 to 294 ns for a nested message of 134 bytes. The output of 100,000 random messages is identical | Yes |
| `ReplyBarrier`: the handler ends at once, and only the encoded reply waits | Those frames fell from 14% to under 3% of the loops' samples. Not timed alone | Yes |
| jemalloc with huge pages | None: 3.1 to 3.8 s, and 14.5 GB instead of 8.2 | No |
| jemalloc with 1,024 thread-cache slots | None: 3.1 to 3.3 s | No |
| 32 instead of 16 key bytes in the write buffer's nodes | None: 586 to 870 ns for a file in one directory, against 567 to 631, in a microbenchmark | No |

`--workload metadata --storage 16` on an idle 32-core machine, alternately, three runs each. The new program also has other changes, among them a new client write path.

| | 22a004f | 27bb14a |
| --- | --- | --- |
| 2,000,000 creates, s | 4.67, 3.37, 3.61 | 3.25, 2.97, 3.23 |
| Metadata CPU for a file, µs | 38.5, 27.1, 28.8 | 23.0, 21.0, 22.9 |
| Client CPU, µs | 25.8, 18.5, 20.2 | 21.9, 19.5, 21.8 |
| In one directory, s | 11.1, 6.16, 6.72 | 6.10, 6.61, 5.68 |
| Metadata CPU there, µs | 67.8, 41.8, 44.9 | 37.1, 38.3, 35.6 |
| One create at a time (`--clients 1 --depth 1`), median, ms | 0.66, 0.63, 0.64 | 0.63, 0.63, 0.70 |

G6 is missed: 616,000 to 674,000 creates a second, and 303,000 to 352,000 in one directory. The client now costs as much as the five replicas. Its create
passes through about eleven frames, which is the next thing to shorten. A fifth of the metadata CPU is the writing of tables, a quarter of that in LZ4.

## One durable step

It is unchanged. An idle lookup takes the same four network hops as a create, in 0.25 ms, so the log write accounts for about 0.4 of the 0.63 ms. Sending to only a
quorum would save two of five syncs, but would wait for the slower of two followers instead of the second of four. It was not built.

## A large store (G15)

All runs had a load average of up to 225 on 32 cores, so only CPU times mean anything, and the client's is the gauge of the noise. Each is a single run.

| Files stored before the burst | Compaction starts at | Metadata CPU for a file, µs | Client CPU, µs |
| --- | --- | --- | --- |
| None | 4 level-0 files | 23.6, 25.5 | 21.3, 22.5 |
| 10 million | 4 | 43.8 | 24.5 |
| 6 million | 4 | 64.6 | 25.8 |
| 6 million | 12 in a burst, otherwise 4 | 41.4 | 27.7 |

The deferred compaction is kept, on weak evidence: one pair, in which the wait for the preload's compaction ended after 1 s for the old setting and after 7 s for
the new. G15 is missed either way, at about 1.7 times the metadata CPU of an empty store. 50 million files were not run, and the rest of the excess was not profiled.
