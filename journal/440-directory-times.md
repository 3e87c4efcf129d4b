# The times of a partitioned directory

**Problem.** Each partition sent its modification time to the directory's own shard 100 ms later. A model that did not write the code saw an old time
after 15 of 20 creates, and a failover lost the update for good. `make` and Python's import cache trust that time.

| Option | Result |
| --- | --- |
| Tell the directory's shard before each reply | Not built. It puts each create back on one shard |
| Take the largest time of the partitions | Wrong after `utimensat` to the past, and a future time hides later creates |
| Store in each partition the clock time of its last assignment | Not built. It orders `utimensat` and a create by the clocks of two hosts |
| Make `utimensat` a transaction of all partitions, which counts assignments and clears a flag that each change of an entry sets | Chosen. The time is the largest among the flagged partitions with the present count, or else the assigned one |

A first version refused the assignment while any entry was locked, because a decided rename could be applied after it. Steady renames would have starved it.
The planner now reads each partition first, which waits only for the locks that it finds.

**Cost.** Not timed. A `stat` of the directory sends one request to each partition, in parallel, and needs all their shards. Path walks of the libraries and commands send none.
A mount cannot tell the getattr of a permission check from that of a `stat`, except by the system call in /proc. So `open`, `unlink`, `rename` and similar calls
send none, but the `stat` of a file in the directory pays too, and so does each call that the mount may not inspect. Comparing the call's path with the directory's
name was rejected: a symbolic link or a bind mount gives the directory any name.

**Limit.** Two changes in different partitions are ordered by their shards' clocks. The second leaves the time unchanged if its clock is behind by more than their distance.

**Erased partitions.** By reading only: `erase_partition` ends in `InodeTable::erase`, which recalls the leases of the directory's names, and later reads wait for that recall.

**Tests.** `Partitioning.*Time*`, `test_mount_directory_times.py`.
