# Lone calls on busy hosts

**Problem.** Beside a spinning process on each core, a lone create took 16 to 84 ms instead of 1.6 ([641](641-checkpoint-runs.md#a-lone-caller)). The suspects were the held requests and the spaced rounds of [510](510-batching-on-busy-hosts.md).

## Set-up

One Python thread creates files of 4 KiB for 2 s, and then calls `stat` for 1.5 s, by paths 8 deep. The mount, the caller and the spinners have four cores, and the servers two others.
Other work kept the machine at a load average of 120 to 300, so these processes had a scheduling group of high weight. A file mounted over `/proc/loadavg` gave them the load of each case.
The mount has a scheduling group of its own, as under systemd, unless a row says otherwise. Cells are medians in ms, of one run each.

| Case | Create | `stat` |
| --- | --- | --- |
| No spinner; the mount in the caller's group | 1.6, 2.5, 2.4 | 0.31, 1.5, 0.45 |
| A spinner on each core but the caller's, as with MPI ranks | 1.7 | 0.38 |
| A spinner on each core | 16, 76, 72, 68 | 6, 52, 64, 60 |
| The same with a load of 1, so that nothing is held | 16, 16 | 12, 8 |
| A spinner on each core, and the mount under `SCHED_OTHER` | 1.4, 1.7, 1.5 | 0.43, 0.59, 0.41 |
| And a time slice of 0.1 ms | 1.2, 1.6, 1.6, 1.5 | 0.37, 0.55, 0.65, 0.41 |
| A load of 100, with that slice; the mount in the caller's group | 8.1 | 4.0 |
| A load of 100, after both changes; in the caller's group, and in its own | 1.9, 1.6 | 0.67, 0.53 |

## Causes

Holding is not one: it needs a second caller. With one spinner for each core, the rounds are not spaced either.

1. **The mount ran under `SCHED_BATCH`** ([172](172-mount-small-files.md)), so it never preempted a spinner. Each of a call's 17 to 23 FUSE requests could wait for the tick of 4 ms.
   It now keeps the policy that it was started with. In a burst that costs nothing measurable: 707 and 710 µs of the mount for a written file, then 873 and 893, in simultaneous runs.
2. **On a metadata host with over 16 waiting threads, a lone request waited 4 ms for a round that nobody joined.** That is probably also the unexplained 4.5 ms of [656](656-comparison-with-cephfs.md), whose 8 ranks ran on such a host.
   Rounds are now spaced only for 1 s after 12 transactions have waited at once. A burst through 50 mounts cost the metadata nodes 267 µs a file before and 275 after, at the same time.

## Rejected

| Option | Why |
| --- | --- |
| The short time slice | No faster than the default, and the mount's CPU time in a burst rose by 10 to 25% |
| No spacing whenever few transactions wait at this round | By reasoning: a burst has few until its rounds are spaced, as [640](640-cpu-of-a-mounted-burst.md) found with groups |

Wrong guess: that the time slice was the cure. The call that set it had also reset the policy.
