# Writers first or resync first

## Problem

With 1,000 processes on one disk, the time to durable equalled the time to protected (41 s both): resync starts
at each commit, and took half of the disk during the burst. A target's own I/O weights cannot help, because it
does not see the other processes' use of the disk.

## Options

| Option | Verdict |
| --- | --- |
| Resync first | Least exposure. Kept as `resync_share_percent = 0`. |
| No resync until the burst ends | Not built: continuous writers would starve it, and parity, which is cheap, would lose the holder's cache. |
| Credit: commits earn 35% of their bytes, tasks spend what they write | The default. 8+2 parity of large files needs 25%, so it never waits. |

The credit applies only under contention (tasks above 50 ms) and to a queue younger than 30 s, and never while
a file needs repair. It stops the dispatcher, not the tasks, so waiting files stay on disk.

## Measured

`ridge bench checkpoint --workload small -N 2 --scale 0.1 --resync-share N`, alternately, on 32 cores shared
with other builds and tests (load average 94 to 160). The noise is larger than the effect, so this shows only that
pacing separates the two times and raises exposure.

| Share | Durable (s) | Protected (s) | Disk limit (s) | Exposure p99 (s) |
| --- | --- | --- | --- | --- |
| 0 | 11.72 | 11.88 | 3.56 | 4.10 |
| 35 | 4.26 | 8.05 | 3.63 | 5.79 |
| 0 | 5.50 | 5.51 | 3.59 | 2.05 |
| 35 | 3.17 | 3.64 | 3.42 | 2.44 |
| 0 | 3.51 | 3.51 | 3.62 | 0.86 |
| 35 | 3.84 | 4.32 | 3.20 | 2.66 |
