# Batched replies to the kernel

**Problem.** A file costs a mount 21 to 23 FUSE requests, and on a host without idle CPUs 16 to 20 context switches. The mount uses more CPU time than its callers, so
the caller that a reply wakes usually preempts it. It then handles the next request with cold caches, although the requests of all its callers were waiting together.

## Options

Three clusters with 33 mounts of 8 callers each ran at the same time on the same six cores, twice, with 16,000 files. The rest of the machine was overloaded. Cells are for a file.

| Replies | All processes, write, µs | Read | The mount's context switches |
| --- | --- | --- | --- |
| Written at once | 1,156, 1,185 | 832, 849 | 16.5 to 18.6 |
| Collected for one pass of the event loop, then one `write` for each | 1,062, 1,095 | 790, 810 | 17.2 to 18.9 |
| Collected, then one submission to io_uring. **Kept** | 1,041, 1,062 | 765, 777 | 6.7 to 7.0 |

The second row is the fallback where io_uring is refused. It shows that most of the gain comes from running the handlers back to back, and not from fewer switches.
The final code gave 1,056 against 1,196 and 1,220 against 1,375 for the write, and 915 against 1,017 and 897 against 1,087 for the read, with 25 mounts.

## Why it is right

The kernel applies a reply when its caller next runs, so the mount's logic already allows for any delay there, and so does the [kernel's model](461-kernel-model.md). Three cases differ:

- Replies to reads and writes can be applied while they are written, as can those that no thread waits for. They are not collected.
- The mount sometimes waits until /proc shows that a caller has run. A caller whose reply is collected still sleeps, so those waits flush first.
  They now also flush the [reply threads](341-fuse-round-trips.md), which had the same window of 30 µs or more. No test shows either flush.
- Replies with a [kernel timeout](500-leases-in-the-kernel.md) are written at once, as before.

With an idle CPU nothing is collected: callers then run beside the mount, and would only start later.

## What gained nothing

Collecting the replies with a leased name too. The other callers then miss the kernel's cache as well: 17.6 and 18.0 requests for a written file instead of 16.8 and 16.0, and 1,475 and 1,271 µs against 1,512 and 1,220.
