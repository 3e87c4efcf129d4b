# Removing the disk window and aligned flushes

## Problem

[054](054-disk-window.md) added both for 600 servers on one device. `large` then measured 13.9 to 27.3 s on 22a004f against 9.6 to
16.5 s on ee1b22c, and they were suspects. Neither they nor the [pacer](071-resync-pacing.md) had been measured alone on separate disks.

## Separate disks

22a004f with TLS on virtual machines: 12 storage hosts with disks capped at 4 MiB/s, one metadata node, two writer hosts and an
analyst host. A burst stores 80 MiB on each server, which takes 20 s. Three clusters ran the variants in different orders. No byte was wrong.

| Workload | Variant | Durable, s | Protected, s | Exposure p99, s | Analyst p99, ms |
| --- | --- | --- | --- | --- | --- |
| `large` | Default | 20.7, 20.6, 20.6 | 20.9, 20.9, 20.8 | 2.9 to 3.2 | 108, 36, 33 |
| | No aligned flushes | 20.7, 20.9, 19.6 | 20.8, 21.1, 19.9 | 2.9 to 3.2 | 31, 218, 31 |
| | No window, and so no aligned flushes | 20.7, 19.9, 19.9 | 20.8, 20.2, 20.2 | 2.9 | 37, 28, 38 |
| | No pacer | 19.7, 20.5, 19.9 | 20.0, 20.7, 20.1 | 2.7 to 3.2 | 27, 31, 35 |
| `small` | Default | 13.1, 13.1, 13.0 | 22.0, 22.3, 21.2 | 15.0 to 16.4 | 22, 14, 42 |
| | No aligned flushes | 12.9, 13.5, 13.6 | 21.8, 23.4, 22.4 | 13.8 to 15.0 | 18, 19, 14 |
| | No window | 13.0, 13.0, 13.0 | 22.3, 22.3, 21.8 | 15.0 | 20, 15, 13 |
| | No pacer | 16.9, 17.2, 16.6 | 21.8, 21.7, 21.5 | 9.7 to 10.6 | 19, 18, 18 |

The window and aligned flushes gain nothing, not even for the analysts. Aligned flushes cannot start here: they need a backlog
of 64 MiB, and one target admits 16. Both are removed in d64236c; 22a004f has their code. `disk_window_size` is still accepted.

The pacer stays. It shortens the time to durable of `small` by 23%, and lengthens the median time to protected by 1% (`small`) and 4% (`large`).

## Why `large` was slower

`large --scale 0.25` without TLS on four idle 8-core machines, each with one disk, in rotated order, 8 or 9 runs of each program:

| Program | Protected, s | Median, s | CPU for a file, ms |
| --- | --- | --- | --- |
| ee1b22c | 7.4 to 11.2 | 8.9 | 56 to 86 |
| 22a004f | 3.7 to 5.7 | 5.0 | 27 to 42 |
| without aligned flushes | 3.8 to 5.9 | 4.8 | 28 to 43 |
| without the window | 3.9 to 5.6 | 4.7 | 29 to 41 |

I expected to reproduce the slowdown, and found the opposite: 22a004f was faster in every pair, and the window cost about 6% in the median.
These runs store 4.7 GB and are limited by CPU time. So the slowdown is not in the software's cost, and little of it is the window.

What remains is the disk's state. A full run stores 19 GB right after a probe of 19 GB. That disk falls from 5 to about 0.6 GB/s after 12 GB
([053](053-huge-page-buffers.md)), and recovers later. The probe of 22a004f writes from huge pages, and 22a004f runs a second probe, so the
two programs probably start their bursts in different phases. The probes above show the same drift: on each machine the first was the fastest or tied.
This explanation is inferred. No full-size run without the probes was made.
