# 665. Readers beside a burst

## Problem

On separate machines, 2,000 mounts saturated 20 metadata threads. An analyst with another uid had a median of 117 ms and a p99 of 315 ms, against 13 and 25 ms idle.
With the writers' uid it waited for seconds.

## Where a request waited

The reproduction has 3 metadata nodes with one thread each, 12 shards, TLS and tmpfs. 200 library clients create 600,000 files, 8,000 at a time. The analyst opens, reads and closes on a mount.
A temporary trace recorded the thread's CPU time for each coroutine in each pass of the loop.

| Suspect | Finding |
| --- | --- |
| Long passes | No. Weighted by time, the median pass took 0.45 ms and the p99 2 ms |
| Socket reads before the queue | At most 3.3 ms in a pass, and under 1% of their time was in passes with over 1 ms of them |
| Followers that apply a tick's entries together | At most 2.6 ms in a pass. Not changed |
| Freeing an ingested buffer | Within that figure. A thread for it was built and removed |
| The number of passes | **Yes.** By the code, a request and its round of Raft take about 20 passes on the leader and a follower, and each second pass ran a slice of the burst |
| The queue, with one uid | Each of 2,000 mounts has at most one request at a thread, so equal shares for clients are the order of arrival. The analyst even sends more than a writer |

## Decision

1. **Classes.** A user's reads and changes get equal time.
2. **Drain.** After a short slice the scheduler yields for up to 8 passes or 0.5 ms. A message then waits for about one slice on each node.
3. **Spacing.** Faster rounds are smaller, and each costs a thread about 0.4 ms. So they are spaced by half of the backlog, up to 4 ms. The thread never idles for that.
4. **Urgency.** A class with under a sixteenth of the requests suspends the spacing, also that of a busy host, for 2 ms. The budget is one request in 64.

2 and 3 apply only while slices are short, so a lone burst is unchanged.

## Measurements

**The load average was 290 to 1,150 on 32 cores.** The idle median varied from 2.6 to 15 ms and the idle p99 from 29 to 180 ms, so the goal could not be tested.
The servers and the analyst ran at nice -15, without the spacing for a busy host. The first and last rows alternated, and the other two afterwards.

| With another uid | Median, ms | p99, ms | CPU of the three threads, s | Burst, s |
| --- | --- | --- | --- | --- |
| Without 2 to 4 | 29.1, 19.4, 17.0 | 104, 85, 83 | 38.6, 31.8, 33.2 | 17.6, 15.4, 17.6 |
| Drain | 11.6, 10.8 | 41, 52 | 36.3, 29.1 | 15.5, 13.8 |
| And spacing | 12.2, 14.1 | 77, 60 | 30.1, 28.5 | 13.9, 13.8 |
| And urgency | 12.4, 10.8, 12.2 | 58, 53, 47 | 29.4, 28.9, 27.2 | 15.8, 12.2, 12.1 |

With the writers' uid and the spacing for a busy host, all four changes took the median from 16.5 and 20.3 ms to 9.7 and 8.9, and the p99 from 67 and 63 ms to 57. The burst took 11.9 and 12.8 s before, and 12.6 and 11.5 s after.
These 200 clients do not reproduce the wait of seconds. The simulation has its cause: a read started after all 4,000 creates of as many clients without classes, and before half of them with classes.

With another uid and the default spacing for a busy host, at a load average of 140 to 190, **only the median improved**: from 19.5, 19.3 and 18.9 ms to 11.0, 12.2 and 13.0.
The p99 was 69, 63 and 43 ms before and 56, 67 and 75 after, and 40 to 87 when idle. The burst took 10.3 to 10.9 s before and 10.0 to 10.3 s after. That build also has [640](640-cpu-of-a-mounted-burst.md) and [666](666-cheaper-removal.md).

One run after the change gave these medians: 9 ms idle, 10 beside `fsck`, 10 beside `rm -r`, 7 after a restart of all metadata nodes, and 18 beside four `layout -r`. Each p99 was 50 to 80 ms, as when idle.

In two runs with the drain, one call took 1.2 and 1.5 s. The cause is unknown. It did not recur in the last three runs, whose logs show no election.

Wrong guess: that the spacing slows an idle cluster, which consecutive runs suggested. Two clusters side by side had medians of 1.7 to 2.1 ms with it and 2.0 to 3.2 without.
Real-time priority did not reduce the noise.

## What remains

A read-only `open` still waits for a log write, because the stored open keeps the file for a client that is silent during a failover. On tmpfs that costs little. On a disk it waits for the sync in progress and
for its own, beside compaction. That may be much of the 117 ms, and was not measured. An ingested table is now written with `bytes_per_sync`, like a compaction's output; that gain was not measured either.
