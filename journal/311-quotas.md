# Quotas on directory trees

## Problem

One writer could fill the store. A tree's inodes are on all shards, and a create must stay one transaction on one shard.

## Options, compared by reasoning

| Accounting | Outcome |
| --- | --- |
| A project id in each inode | Rejected. Setting a quota or moving a directory would rewrite every file below it, or the move would give EXDEV. |
| One service with recursive sums of all directories | Rejected. Its memory has no bound, and a failover rebuilds it. |
| Each shard counts by directory, and stores each directory's trees with that counter | Chosen. A change of trees visits directories, and no files. |

| Enforcement | Outcome |
| --- | --- |
| Periodic reports, and a flag for a full tree | Rejected. The overshoot is the burst's rate times the period. |
| Stored allowances from a central shard | Rejected. It needs a recall protocol and recovery. |
| Announce a reservation, then read all others | Chosen. Writes do not overshoot, and nothing is stored. A refill needs every shard. |

`fsck` compares weighted sums of the inodes and of the counters, so it needs no memory for each directory.

## Cost

`ridge bench checkpoint --workload small --scale 0.1 --clients 16` against one local cluster: 12 servers, 3 metadata nodes, TLS, tmpfs,
on a shared 32-core host at a load of 12 to 16. The quota was 4 GiB and 200,000 files on the root. The runs alternated.

| | Protected, s | CPU of the metadata nodes, s |
| --- | --- | --- |
| No quota | 0.80, 0.83, 0.87 | 8.8, 8.8, 10.9 |
| Quota | 0.87, 0.86, 0.78 | 9.3, 9.1, 8.8 |

The means differ by 0.4% and the medians by 3.6%, so these runs cannot resolve 3%. Both rows include the accounting, which is always on.
In a profile of a further run, the quota and usage functions had at most 0.6% of the metadata nodes' samples. That omits
the store's work for their keys. A program without the accounting was not timed, nor was a change of trees in a large store.

## Faults of the first version

- A create with contents demands a file and then bytes. Near the limit each reservation replaced the other, for ever (2 of 600 seeds).
- A create that waited for a reservation had already ended its name reservation (2 of 600 seeds).
- Before a refusal, a shard waited for its prepared transactions. A rename that replaced a file on that shard so waited for itself,
  and failed after 60 s. A stress test on real mounts found it. The simulation did not, because its renames go between trees without limits.
