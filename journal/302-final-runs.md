# Analysts on many servers, holes on a disk, and failing seeds

## Analysts (G8)

On 96 capped servers their p99 in `large` was 205, 253, 179 and 36 ms, against 18 to 34 idle. I guessed at the lock of the open segment.
A plain direct reader on 24 of the hosts recorded its kernel stack when it stalled. The device stopped all reads for 0.3 to 0.9 s on 13 hosts,
the update of the access time waited for the journal on three, and the inode lock stalled two.

Three changes followed: `O_NOATIME`; a rebuild reuses the units of its own read, so that a hedge costs one unit; and a stalled read has a bounded
weight in the hedge delay. The second alone cut a simulated degraded read of 50 MB from 69 MB to under 53. With these and those of
[351](351-slow-disks-at-peak.md), the p99 on 256 servers is 46 to 51 ms. Their shares were not separated.

## Holes or preallocation

Three alternating runs of ff6ab01, with and without 13bf44d, protected:

| Job | Hole | `fallocate` | 22a004f |
| --- | --- | --- | --- |
| `large` in memory, s | 3.8 to 4.4 | 4.6 to 4.8 | 26 to 27 |
| `large` on a disk, s | 3.8 to 4.4 | 3.7 to 4.9 | 22 to 24 |
| `small` on a disk, s | 7.1 to 8.9 | 7.4 to 8.0 | 15 to 17 |
| 800 large files at 4+2, 32 mounts, 18 servers on one disk, files/s | 270, 341, 293 | 320, 341, 336 | 355, 360, 331 |

Holes stay. The last row is an open regression.

A burst after 150 idle seconds opened under 200 connections, but was slower than the first. The host may have reclaimed free memory; that was not checked.

## Failing seeds

None of these is diagnosed.

| Failure | Seeds |
| --- | --- |
| No space for the redundancy of accepted files | 1100599, 1203072 |
| A reserved name was taken without a fault | 900219, 902092, 903387, 1000024, 1101271, 1200751, 1200900, 1201739, 1202433, 1203074 |
| An exclusive lease was waited out without a fault | 1203132 |

## A wrong leased lookup

On ff6ab01, seed 7 of `Model.LeasedLookupsAreCurrentUnderFaults` gets lookups that differ from the model. It passes without 6edc598, which is
therefore reverted. That restores a rare wait of a group with a damaged store ([320](320-outages-under-the-restart-rule.md)).
The cause is unknown. The commit may only have changed the timing, and then the fault is still present.
