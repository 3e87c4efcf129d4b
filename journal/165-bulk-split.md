# A bulk split and the writers beside it

## Problem

G10 allows writers to slow by 20% while 40,000 files are split in 2 s. Only the time had been measured.
`scripts/interfaces/time_mirror_jobs.py DIRECTORY split` has 16 clients rewrite those files without a pause, 8 at a time.
On an idle 32-core machine the split took 1.85, 1.86 and 1.25 s, and the writers slowed by 16%, 39% and 30%. On a loaded
machine they fell to under 5% of their rate in two of three runs.

The command kept 4,096 changes in flight. When the shards are the limit, a writer's commit waits behind all of them.

## Change

A client now has at most 256 mirror changes in flight. That covers `delete`, `extend` and `set` too.
