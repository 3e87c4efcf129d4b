# The gaps between the interfaces

## Problem

`scripts/interfaces/time_interfaces.py` runs the same jobs through the mount, the command line, C and Python. Its first
run, on a loaded machine, showed these as the largest gaps:

| Job | Mount | C |
| --- | --- | --- |
| Listing 1,000 entries with sizes, entries/s | 1,468 | 50,306 |
| `rm -r` of 250 files, files/s | 477 | 23,175 |

## Listing: lease the next files

`ls -l` costs a lookup and a getattr for each entry, one after the other. READDIRPLUS does not help, because the kernel
may cache nothing. [Leases](171-leases.md) answer the getattr. For the lookup, the mount remembers the names that it
listed, and once lookups follow that order it leases up to 256 files in one batch. Prefetching a whole page at the first
lookup was rejected: a program that opens two files would lease thousands, and their writers would pay for the recalls.
An unlink ends the prefetch for the same reason.

3,000 files, entries/s, both versions running at the same time on a loaded machine, three runs:

| Program | Leases | With prefetch |
| --- | --- | --- |
| `ls -l` | 3,168, 5,083, 2,852 | 4,883, 4,288, 7,099 |
| `du -s` | 2,973, 2,762, 3,303 | 5,691, 7,092, 11,526 |
| `tar c` | 902, 1,005, 376 | 1,497, 1,579, 585 |

With `-o noleases`, in two earlier runs: 1,306 and 2,215, 1,632 and 2,171, and 144 and 179. What remains is three FUSE
requests for each entry: 57% of the mount's profile is task switches and wake-ups. `du` and `find` sort a directory of
more than 10,000 entries by inode, and then get no prefetch.

## Tried without gain

`malloc` was about 18% of the Python client's profile with thousands of requests in flight, so I limited the running
requests of a queue. CPU seconds to write 10,000 small files, two runs: no limit 1.06 and 0.87, 1,024 requests 1.00 and
0.80, 256 requests 1.12 and 1.09. Reads did not change consistently, and 256 made writes 50% slower. Not kept.

## Left

- `rm -r` through a mount makes one durable unlink at a time. Batching would mean replying before the unlink is durable.
- A command spends a third of its start in the dynamic loader, and half in the kernel.
- Python reads a batch of large files at about half the rate of one stream. All of the batch is in memory at once, so
  each byte takes page faults twice: 90,631 for 188 MB. A byte budget for gets would let one unavailable file block the rest.
