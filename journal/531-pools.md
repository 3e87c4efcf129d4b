# 531: Pools

**Problem.** Months of checkpoints do not fit on flash, and one cluster could not mix flash and disks: every choice of a target, every
reservation and every comparison of latencies covered all targets.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| The id of a pool | Dense ids, in the order of registration; the name in each mirror; a hash of the name | The CRC32C of the name, and 0 for the default pool. A restored root group learns the pools that are newer than its backup from their servers, in any order, while the shards replay conversions that name them. Dense ids would swap such pools. Names would add a string to each mirror of each inode. A collision is refused at registration |
| When a blob leaves its pool | Never; always; by cause | By cause. If too few domains answer, any blob may, because protection comes first. If the pool is full, only repair may: otherwise a burst fills the disks unnoticed, and a conversion "frees" flash by writing to flash |
| How it returns | The resync queue, as colocated blobs do; an index with its own task | Its own task, shared with [placement groups](530-placement-groups.md) |
| Which pool is flash | `rotational` of sysfs; a setting | The setting `media`, with a default from the name. All targets of a local cluster share one device, and a directory can span several |
| The first copy's charge for delayed redundancy | A budget for each pool; one budget, scaled by the smallest reserve of the file's pools | One budget. It errs toward refusing the deferral, and the writer then stores the redundancy itself |

A selector that leaves the pool for an *unused* domain would put the second mirror of `-N 2 --ec 4+2` on disks whenever flash has under 12
domains. So other pools supply targets only while no placement exists, one at a time. For the same reason, colocated blobs are separated only within their pool.

A resync task has three spare blob ids. A repair that tried the full targets of its pool in turn would use them up before it reached another pool,
so after the first ENOSPC it skips the targets that the map shows as full.

## Not done

The writer's estimate of disk queues and the reader's hedge delay still mix pools. `failure_delay` is not set for each pool.
The cost of pools for a burst on real processes was not measured. A cluster with one pool takes none of the new paths, apart from one pass
over a chunk's blobs when its flags are derived.
