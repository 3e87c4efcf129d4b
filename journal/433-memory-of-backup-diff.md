# Memory of `backup diff`

**Problem.** The command kept two maps of all inodes, and its whole output, in memory.

| Option | Result |
| --- | --- |
| Keep only changed inodes and directories | Not built. A checkpoint changes millions of files |
| A bounded window of inode ids for each pass | Not built. Each window, and each level of its paths, reads the whole backup again |
| A temporary RocksDB database beyond 2 MiB | Chosen. Small comparisons, such as those of the simulation, create no file |

With 1,000,000 unchanged files, the peak was 17 MB above that of an empty store, in one run on a loaded machine. The backup is now read twice, because its
prepared transactions can follow their inodes. The time was not compared. The ids of the unreadable files (8 bytes each) and one range for each page of a shard's log stay in memory.
