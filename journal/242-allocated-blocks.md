# Counting allocated blocks

W13. `st_blocks` was 8 MiB for each stored chunk, so 1,024 scattered bytes counted as 8.6 GB. A chunk that only a retained
snapshot kept counted too. The same number decided whether `ridge cp` looks for holes, and how much `fallocate` must find free.

Each chunk's flags now have the number of its 4 KiB blocks without data, and the inode has their sum. The 1,024 bytes count as 4 MiB.

| Option | Verdict |
| --- | --- |
| Sum the ranges at each `stat` | Rejected. It reads every chunk. |
| Count written bytes | Rejected. A fold stores holes below 4 KiB as zeros, so the answer would change without a write. Such a hole never contains a whole block. |
| Count allocated blocks | Rejected. A record of format version 1 decodes as zero, and `tar --sparse` takes a file without blocks for one hole. |
| Count the blocks of holes | Chosen. An old chunk keeps its old overestimate until it is next stored. |
