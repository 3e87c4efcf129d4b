# A bulk split and the writers beside it

## Problem

G10 allows writers to slow by 20% while 40,000 files are split in 2 s. Only the time had been measured.
`scripts/interfaces/time_mirror_jobs.py DIRECTORY split` has 16 clients rewrite those files without a pause, 8 at a time.
On an idle 32-core machine the split took 1.85, 1.86 and 1.25 s, and the writers slowed by 16%, 39% and 30%. On a loaded
machine they fell to under 5% of their rate in two of three runs.

The command kept 4,096 changes in flight. When the shards are the limit, a writer's commit waits behind all of them.

## Change

A client now has at most 256 mirror changes in flight. That covers `delete`, `extend` and `set` too.

On the loaded machine, with 16,000 files, three runs each:

| Changes in flight | Split, s | Writers' rate, as a share of that before |
| --- | --- | --- |
| 4,096 | 0.57, 1.10, 0.70 | 124%, 5%, 4% |
| 512 | 1.10, 3.43, 5.31 | 82%, 88%, 32% |
| 128 | 2.50, 7.98, 2.94 | 102%, 69%, 79% |

The bound trades the split's time for the writers' rate. 256 is an estimate: 25,000 changes a second at the idle
machine's 10 ms for a write. It has not been measured on an idle machine.

## Later: 1,024 in flight

With 40,000 files, at a load of about 90, one run each:

| Changes in flight | Split, s | Writers' rate, as a share of that before |
| --- | --- | --- |
| 256 | 7.5 | 74% |
| 512 | 3.7 | 77% |
| 1,024 | 3.0 | 92% |

The bound is now 1,024. A split costs the metadata nodes about 150 µs. Their profile is flat: 18% is the kernel's scheduler, and 8% the write buffer's tree.
