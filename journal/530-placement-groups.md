# 530: Placement groups, and the parity of a large cluster

**Problem.** Write sets drift over all servers, so over time almost any three servers share an 8+2 stripe. The goal is that the loss of 6 of 600
servers at once loses a protected file in under 5% of cases.

## Group size and parity

Once a group's combinations are all in use, a loss is fatal if P + 1 of the 6 servers are in one group. Calculated, as `ridge status` does:

| Group size | 25 | 30 | 60 | 100 | 600 |
| --- | --- | --- | --- | --- | --- |
| 8+2 | 2.83% | 4.08% | 15.22% | 36.19% | 100.00% |
| 8+3 | 0.08% | 0.14% | 1.17% | 5.01% | 100.00% |

`loss_model.py`, an estimate for 600 servers with 12 hard disks each and no groups, gives 0.002 to 0.16 loss events a year for 8+2, and at most 0.00013 for 8+3.
With servers that are destroyed weekly, most of those of 8+2 are a read error during the repair of two units, which groups do not make rarer. So a large cluster gets 8+3,
with groups of 60. 12+3 would cost no more space than 8+2, but a repair would read half as much again, in smaller units; I did not measure it.

The format knows only the number of failure domains. 600 servers in 20 racks, and every existing store, have 8+2. They get groups of 25, which meet the goal too;
30 leaves no margin. The price is a repair that only 24 other servers share.

## Measurements

`placement_simulation` with the commands of docs/placement.md, one seed each, in virtual time. The sampling error of 20,000 trials is about 0.1 points at 3%.

| 600 servers, 8 MiB on each | Fatal losses of 6 servers | Protected, s (the disks need 8) | Repair, s |
| --- | --- | --- | --- |
| 8+2, one group | 16.6% | 11.5 | 2.1 |
| 8+2, 60 | 10.1% | 12.3 | 4.7 |
| 8+2, 30 | 4.0% | 12.7 | 5.2 |
| 8+2, 25 | 2.9% | 12.9 | 5.5 |
| 8+3, one group | 0.7% | 12.3 | 1.6 |
| 8+3, 100 | 0.6% | 12.5 | 3.1 |
| 8+3, 60 | 0.35% | 12.8 | 3.1 |

I expected nearly 100% without groups. One short burst uses few write sets, so only the small groups are saturated here, and the other rows understate an old store.
Repair, a drain and rebalancing left no chunk displaced. Rebalancing after 60 new servers moved 1.16 and 1.22 times the excess, and 1.83 times when they formed two new racks.

Groups cost these short bursts 4 to 12%, and those on 240 servers 5 to 6%. The likely cause is that writers do not divide evenly among groups; I did not look further.
On 240 servers a repair took 4.2 s in one group, 6.5 s in groups of 60 and 10.9 s in groups of 25. Nothing was measured on real processes.

## Forming groups while servers join

| Option | Result |
| --- | --- |
| A fixed number of groups | The format does not know the number of servers, and a cluster that grows would have huge groups |
| Split a group at twice the size | Half of the units of each of its stripes must move. 600 servers that register one by one would form 16 groups of 37 or 38 for a size of 30 |
| Join the smallest group, and form a new one from the excess (chosen) | Servers that are added together hold nothing yet, so nothing moves. If they come one by one, each one's blobs move once more |

A new group prefers distinct domains to new servers. Adding one rack therefore moves the blobs of old servers, or the group could hold no stripe.
My first rule let later groups take servers from earlier ones of the same pass, which left one group of 38 when 620 servers were divided.

## Moving blobs back

The first design queued such chunks for resync, like colocated ones. The upgrade of a large store displaces nearly every chunk, and the repair of
a stripe with one lost unit is in the same FIFO class, so it would have waited behind all of them. Displaced chunks have their own index and task instead, and no
flag of theirs affects protection or a wait.

In a cluster of racks, a moved blob often takes the domain that another blob of the same move leaves. If the second move failed, the stripe would be
misplaced. So these moves are atomic.

Rebalancing first evens out the groups with whole stripes, and then the targets of each group with single blobs. One level alone cannot fill a replaced
disk: its group's other targets are hardly above the pool's mean, and no other group may give it a single blob.

A rack cluster's writer cannot ask for the group with the most domains, or one group with a twelfth rack would take all writes. It asks only for
the domains that its chunk needs.
