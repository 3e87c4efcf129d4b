# A data cache in the client

## Problem

Every small read went to a server. Read-ahead served only a descriptor's strictly sequential reads, and each descriptor had its own. `strace`
of the G19 programs (`scripts/jobs`) shows what they do instead:

| Program | Calls |
| --- | --- |
| Parallel netCDF-4, independent | Each rank reads 1,440 bytes out of every 5,760 |
| `ncatted` | Two reads and a write of 8 KiB, moving backward through the whole file |
| `ncks -d lon,10` | The whole file in reads of 8 KiB |
| `ncrcat` | A read of 8 KiB, often past the end, before each write. It writes every block twice |
| Fortran direct access | A read of a whole runtime buffer at each random record |

## Where the cache sits

| Option | Verdict |
| --- | --- |
| The kernel's page cache | Rejected. A paused mount cannot invalidate it, which breaks P2 |
| Keyed by inode, chunk and generation | Survives folds and moves, but any patch drops all 8 MiB, which is the read-modify-write case. Not built |
| Keyed by blob and range, below the layout | Chosen. No invalidation exists, so none can be wrong. The layout check of each read is unchanged |
| Also keep the client's own writes | Rejected. A burst would fill the memory of every compute node with data that it does not read |

The cache holds exactly the ranges that were requested, and joins requests in flight. All guessing is in `ReadAhead`, which
knows the file's size and the descriptor's history. Rounding each miss up to 1 MiB inside the cache was the first idea. It
multiplies the traffic of random reads in a file that is larger than the cache by 256.

A plain LRU would have let one scan evict everything and take the full 512 MiB. A sequential read of a file that cannot fit now keeps only its last 64 MiB.

The command line, `mirror read`, `mirror verify`, the benchmark's clients and mounts, and the black-box audit do not use the cache.
One fault test reread its files through one mount after killing each server, so it now mounts with `--cache 0`.

## One slow server (S4) and reconnect storms (S5)

A slow disk answers pings, so the 600 ms silence timeout never fired, and one rebuilt unit used up the 2 MiB hedge budget. All other
reads waited for the disk. In a storm the same timeout did harm: it abandoned a handshake in progress, and replaced it with eight more.

| Option | Verdict |
| --- | --- |
| Hedge every read after 400 ms | When all servers are slow, this multiplies the load by k |
| Do so only while the mean latency is low | The mean is stale at the start of a storm |
| Do so for at most two failure domains, and avoid those for 5 s (4c0aac5) | Wrong. On 12 capped disks, two of twelve times k is a lot: reading back `large` took 52 s instead of 18 s |
| Do so only if at most two domains have recently had a fifth of this latency | Chosen. Pending reads count too, so the start of a storm is no outlier. The first attempt is never abandoned |

A read also waits four times its `unavailable_timeout` while the map says that its sources are up. The storm of S5 lasted up to 32 s, against
a timeout of 30 s. Both are tested in virtual time (`read_path_test.cc`). The storm of 400 mounts was not repeated.
