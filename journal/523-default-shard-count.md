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

## Quota polls

A shard that needs a reservation asked every other shard, so a burst under one quota began with 57,600 requests. It now asks the quota's
polling shard, whose polls are shared by all requests that arrived before they began. The announcement still precedes the poll, which is all
that safety needs. A shard that asks alone still causes one request to each shard.

One create on each of 240 shards, under a new quota, took 1.35 s of metadata CPU before, and 0.24 s now. These are single runs at loads of
80 and 120, and the second build has other changes too.

`quota-ignores-reservations` is now planted in that poller. A bug that joins a poll in progress was not found in 300 seeds, and is not kept: it needs
three shards that ask at once near the limit.
