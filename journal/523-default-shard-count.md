# The default shard count

## Problem

The count is fixed at format time. The default, two for each thread, gave five nodes 40 shards. Thirty nodes have 120 threads.

## Measured

Five nodes of four threads, before the changes of 520 to 522, with TLS on tmpfs. The burst is 16,000 files of 4 KB in 640 directories, through 16
mounts. Single runs at a load of about 90 on 32 cores, so small differences mean nothing.

| Shards | Start, s | Idle metadata cores | Metadata CPU for a file, µs | Burst, s | Memory of a node, MiB |
| --- | --- | --- | --- | --- | --- |
| 40 | 0.7 | 0.22 | 1,490 | 9.1 | 85 |
| 64 | 0.9 | 0.22 | 1,890 | 10.9 | 88 |
| 128 | 1.0 | 0.26 | 1,840 | 10.9 | 92 |
| 256 | 2.1 | 0.28 | 1,910 | 11.1 | 100 |

## Decision

The default is that of six times the nodes, up to 256: 240 for five nodes. That divides evenly among the threads of 5, 10, 15, 20 and 30
nodes. The cost is about a quarter more metadata CPU in this burst, and 128 would not have saved it. `ridge local up` keeps the smaller count.
