# Acceptance runs at full size

Local clusters on one 32-core machine with a load average of 240 to 330 from other programs. One run each, so the times
are upper bounds and not benchmarks.

## Bugs found

**A deleted lost file stayed lost.** An unlinked file lives until every session that opened it has reported twice, up to
40 s. Meanwhile it was listed with an empty path, and `resync wait` exited with 3. Filtering the list alone would leave
the counters wrong, and scanning the orphans for each status has no bound. So the counters depend on whether the file has
a name, and are adjusted where its first name is added or its last one removed.

**A download waited for other programs' writes** in `syncfs`. It now starts the write-back of each file at once, and calls
`fsync` on 32 threads for each 4,096 changed paths.
For 15,446 headers it took 4.6 to 14.8 s in four runs, against 3.6 and 7.4 s with `syncfs`. So it may be slower when
nothing else is dirty. The stall of two minutes was not reproduced.

**A restore took files back without naming them.** Blobs do not record their file, so the targets cannot name them. Where
newer metadata exists, `ridge backup diff` does. Otherwise the restore says what it cannot know.

## Results

| Run | Result |
| --- | --- |
| 3 GB file and 26,721 header entries, 16 servers; `-N 2` with one wiped, and 8+2 with two | Identical |
| 500,000 stale files, 20,000 protected, 40,000 more being written; the fullest of 16 servers destroyed | No write error. Drained in 46 s. 31,744 listed as lost, none of them protected; the other 528,256 read back right |
| 8 of 24 servers destroyed in pairs, 20,000 files, 1.26 GB at 8+2 | No loss. 2.3 to 2.9 s and 174 to 216 MB for each pair, 99% of what the pair stored |
| 1 GB of churn with 8 rounds of client, storage and metadata crashes | Stored bytes 1.6% above the referenced bytes after 32 s |
| One of 12 servers stopped for 1.5 s of every 1.52 s | No error and no repair. 200 puts took 0.9 to 2.9 s instead of 0.2 to 1.3 s |
| 12 servers of 96 MiB filled, with resync paused and with it running | Resync finished in 0.6 s; space returned 7 to 10 s after `rm` |
| 4 KiB changed in a 5 GiB file at 8+2 | Resync wrote 10 MiB: one chunk and its parity |

Splitting 40,000 files under writers took 2.57 s at a load average of 340; it was not profiled.

`ridge cat` of 2,000 lost files took 106 s to fail them all, because a read of a lost chunk waits 3 s for its server.

## Repeated as a script

These runs had no recorded commands. `tests/integration/full_size_healing.py` now holds four of them, and docs/repair.md has its
results. An earlier run of the script, at a load average of about 90, also passed: drained in 8.2 s with 36,384 files lost; 1.5 to 2.5 s
and 171 to 207 MB for each pair; 9.6% over the layouts after 24 s (the check ends at the first sample within 10%).

Checked once by hand on local clusters: 5 of 12 servers killed for twice the failure delay start no repair; a lost 4 KiB patch is listed
with its exact range while the rest of the file is repaired and readable, and recovers when its server returns; a cluster filled to ENOSPC with resync
paused finishes resync and frees its space; one target is drained; a deleted segment file is rebuilt; a dead metadata node's replicas move.
