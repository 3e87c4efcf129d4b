# How evenly a repair reads (G13)

## Problem

On 96 capped machines that held 168 MiB each, the repair of one took 5.7 s. Spread evenly, its reads need 3.5 s.

## Cause

I suspected the resync windows. `placement_simulation` now prints how long the busiest source would need, and that explains
the whole gap. With 96 servers and 120 MiB each, the repair takes 4.3 to 4.8 s, even reads would take 2.5 s, and one server has
5.1 s of candidate units. A rebuild skips the busiest of its nine candidates, so the scheduler is already below that bound.
With 16 servers it reaches 92% of the disks' rate.

The cause is the placement. A server shares stripes mostly with the servers of the few write sets that it has been in.

## Options

| Option | Result |
| --- | --- |
| Drift four times faster on busy disks | Repair 3.9 to 4.7 s against 4.3 to 4.8 (three seeds). A client uses 90 servers instead of 68, and the burst is 1% slower. Rejected |
| More memberships for a full disk | Chosen; see below |

A benchmark's server holds a few hundred stripes, so even a random placement leaves the busiest source with 1.5 times the mean.
A production disk holds millions, and only the drift threshold limits it. That was 1/256 of a target's contents, whatever the size of the cluster.
A numeric model, in which each membership overlaps 22 random others, gives the busiest source relative to the mean:

| Memberships of a target | 256 | N | 4 N | 16 N |
| --- | --- | --- | --- | --- |
| One of N = 256 targets is lost | 1.83 | 1.82 | 1.35 | 1.18 |
| One of 2,400 | 4.21 | 1.94 | 1.45 | 1.21 |
| Four of 2,400, one server | 2.49 | 1.44 | 1.22 | 1.11 |

So the lab's repair would have taken 2.5 times what the sizing assumed. The threshold is now 1/(16 N). At 2 TB on each of 2,400 targets that is 52 MB for a
new connection, which costs as much as 300 KB: 0.6%. Below 8 MiB the threshold does not shrink, so the benchmarks cannot show this change.
