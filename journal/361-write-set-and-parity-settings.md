# Settings for write sets, and for who computes parity

## Problem

[213](213-write-sets.md) compared widths of write sets by editing constants, and kept only one rule. It also argued that fixed sets
protect nothing at production size. That argument assumed drift: without drift, the number of sets is that of the writers, however much is stored.
`resync_buffer = 0` already selected parity on the servers, but [231](231-writer-resync.md) had measured a capped link before write sets existed.

## Width and drift

The new client settings are `write_set_width` and `fixed_write_set`. `placement_simulation` with its defaults: 64 disks of 4 MiB/s, 32 clients, `large` with 8+2,
20 s at the least. Virtual seconds, one seed. A fatal set is three servers whose loss loses some file.

| Write set | Protected, s | Fullest disk, MiB (mean 80) | Servers for a client | Fatal sets | Repair of one server, s |
| --- | --- | --- | --- | --- | --- |
| 12, fixed | 20.9 | 82 | 12 | 16% | 8.4 |
| 12 | 21.4 | 84 | 43 | 72% | 4.4 |
| **Default** | 21.2 | 84 | 48 | 89% | 5.1 |
| 32, fixed | 22.2 | 87 | 32 | 91% | 4.1 |
| 64 | 21.7 | 85 | 64 | 96% | 3.6 |

Balance does not need width, as long as all clients write alike: the root group's assignment gives it. Three simultaneous failures are 5.6 times less
likely to lose anything with narrow fixed sets. Independent failures must also overlap a repair that is 1.6 times as long, twice, which leaves a factor of about 2.

The default stays. A fixed set puts all data of a busy writer on 12 disks until they fill up, and each loss is larger. By arithmetic, 2,000 fixed sets of 12 cover at most
2,000 × 220 of the 35.8 million triples of 600 servers, or 1.2%. That is a lower bound over time, because a restarted client gets a new set, a member leaves once it has received 1/16 of its free space, and repair moves blobs.

## Parity on the writer or on a server

`--storage 16 --clients 8 --stored 64`; each cell is durable / protected.

| Limit | Layout | Writer | Servers |
| --- | --- | --- | --- |
| Disks of 4 MiB/s | 8+2 | 16.8 / 16.9 | 16.6 / 16.8 |
| The clients' link of 128 MiB/s, 32 MiB in flight | 8+2 | 8.0 / 8.1 | 6.4 / 6.5 |
| | Two mirrors | 4.0 / 4.0 | 4.0 / 4.0 |
| The same link, 128 MiB in flight | 8+2 | 9.4 / 9.5 | 6.6 / 6.6 |

On a capped link the writer's parity costs its 25%, and with two mirrors the writer leaves the copy to the servers by itself. Where CPU time is the limit, the writer is 1.6 to 2 times faster (231).

In the last row a second of data waits in the link's queue, and the fullest disk has 81 MiB instead of 68. So some puts were sent twice. We suspect that their pings
waited in the simulated link's single queue past the silence timeout of 0.5 s, but did not confirm it.
