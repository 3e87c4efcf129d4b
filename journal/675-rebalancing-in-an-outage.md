# 675: Rebalancing while servers are down, the order of repairs, and their speed (H15)

## Problem

Background rebalancing stopped while any target was down, which at 600 servers is always. It moved 32 chunks at a time, one placement group after another.
The resync queue has two classes, so an 8+3 stripe with two lost units waited behind those with one, and a failure behind a drain.

## Rebalancing

The targets that are up are balanced against each other. Reading the code for what an outage would break found three faults:

| Fault | Change |
| --- | --- |
| A move was judged by the present fault tolerance, which ignores a unit that is down. So another unit could move into that unit's domain | It must also keep the tolerance on a map in which the down targets are up |
| A request excluded only targets of its own group. If its last destination stopped, the shard moved whole stripes to other groups | A request excludes all but its destinations, and a pass ends when one of them stops |
| The move of a degraded chunk also repaired it, and was then not confined to its group | A move does nothing else |

All groups now run at once. Each source gives the same fraction of its excess, with four requests for each destination. A parity unit is read, where it was rebuilt from eight others.
These changes were measured only together.

Times are virtual seconds, one seed each. "Disks" is the moved bytes over the rate of the new servers, or of the old ones if those are fewer. A server has failed and another is drained before.

| Old + new servers, mean file | Disks | Before | Landed (7bc4feb5) | Compaction yields | And the shard chooses the destination |
| --- | --- | --- | --- | --- | --- |
| 16 + 4, 3.75 MB | 53 | 87 | 59 | 62 | 62 |
| 16 + 4, 512 KiB | 107 | 244 | 142 | 168 | 158 |
| 16 + 16, 512 KiB | 74 | 442 | 164 | 105 | 90 |
| 100 + 12, 512 KiB | 56 | 122 | 103 | | 100 |
| 16 + 4, 32 KiB mirrored | 27 | 37 | 37 | 33 | 47 |
| 50 + 6 in two groups, one down, 3.75 MB | 83 | | 139 | 137 | |
| Real processes, as a ratio to the disks' time | | 1.80 | 1.18, 1.62, 1.22 | 1.41, 1.76 | 1.76 |

The real runs are `scripts/measure-repair` at a load average of 100 to 1,500. The last two columns were committed and then removed: "Let compaction yield to the reads of resync" and
"Choose each move's destination in the shard". Sources rewrite more bytes than they give away, and I expected that deferring that would help everywhere. It helps only if the sources are the limit.

The cause of the remaining gap is not established. A source's part of a pass is fixed, and at least 16 MiB, so in these small stores a pass probably waits for a source that is compacting.
The next thing to try is a budget that all sources draw from. With two groups, 11 s are the wait for deletions between the two levels.

**Beside a burst.** On 16 + 4 disks of 1 MiB/s, a burst took 45.0 s without rebalancing, 48.0 s beside the old code and 55.4 s beside the new. The rebalancer yields only to a long resync queue, which this burst probably never made.
With one chunk for each source while the pacer sees contention, it takes 51.1 s. The chunks in flight at the start of the burst are 15 s of work for such a disk.

## The order of repairs

| Option | Verdict |
| --- | --- |
| More stored sections of the queue | An earlier attempt. It changed the format, and a burst beside a repair was 6 to 20% slower |
| Priorities in the worker pool | Not built. It orders only the 2,048 files that a shard has started, and every resync task would pay for it |
| The scan of a failed target names urgent files to the queue, in memory | Chosen. A single failure without a backlog names none. A failover loses only the order |

## The speed of repair

Repair did not change. Over the time of its reads, evenly spread over the group, it takes 1.04 on 16 simulated servers and 1.09 in a group of 25 with files of 3.75 MB.
On real processes, seven runs took 1.05 to 1.28. With 512 KiB files it takes 1.5, and 2.5 with 32 KiB. In the short bursts on 100 and 600 servers it takes 2.0 to 3.4.
The busiest disk is busy nearly throughout in each simulation, so those gaps are uneven placement ([301](301-repair-width.md)) and extra reads, and not idle time.

## Losses of 6 of 600 servers (H14)

The commands of [530](530-placement-groups.md) with `--add 60 --down 1`, on the code of 7bc4feb5 shortly before it was committed, as are the simulations of its column above. One seed, 20,000 trials, and no displaced chunk at any stage.

| Policy, group size | After the burst | After a repair | After a drain | After rebalancing |
| --- | --- | --- | --- | --- |
| 8+2, 25 | 2.85% | 2.68% | 3.29% | 2.45% |
| 8+3, 60 | 0.44% | 0.53% | 0.51% | 0.42% |

The 3.29% is above the calculated 2.83% by four sampling errors. I did not find out why.
