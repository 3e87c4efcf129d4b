# A window for the targets that share a disk

## Problem

Analysts' p99 was 107 to 449 ms in a burst, against a goal of 20 ms. Each of 600 targets had a write in the one device queue.

## The disk

System calls alone on an idle machine: 600 files, 512 KiB writes from huge pages behind a semaphore, and a reader of 32 KiB. 3 GB, one run.

| Writes in flight | Sync | GB/s | Read p99, ms |
| --- | --- | --- | --- |
| 600 | `RWF_DSYNC` | 2.97 | 49 |
| 600 | `fdatasync` | 2.35 | 64 |
| 32, 16, 8, 4 | `fdatasync`, outside of the semaphore | 2.40, 2.33, 2.42, 2.28 | 7.8, 3.1, 2.5, 1.1 |
| 16 | `RWF_DSYNC` | 1.82 | 3.0 |

The device is one FIFO queue, so a read waits for the bytes in flight. In its slow phase (0.5 GB/s, [053](053-huge-page-buffers.md)),
8 MiB in flight gave a p99 of 25 to 39 ms. Hence a minimum of 4 MiB, which grows with the observed rate.

## Mechanism

| Option | Outcome |
| --- | --- |
| I/O priorities | Not built. They order the kernel's queue, not the 256 requests that the device already holds. |
| A System V semaphore or file locks | Not built. A paused holder blocks everybody, and large requests starve in a weighted semaphore. |
| Two shared counters, polled by timers | Chosen. A completion moves the counter to the end of its own range, so nothing has to be returned. It needs no thread, and runs in the simulator. |

## Attempts

1. **Form the batch, then wait.** 1,000 processes, idle machine, one run each. The median fell, but throughput did too.

   | Fixed window | `small` 0.35: protected, s | Analyst p50, p99, ms | `large` 0.5: protected, s | Analyst p50, p99, ms |
   | --- | --- | --- | --- | --- |
   | None | 4.6 | 19, 259 | 5.0 | 22, 75 |
   | 4 MiB | 6.7 | 3, 157 | 6.2 | 3, 28 |
   | 8 MiB | 6.6 | 5, 92 | 5.9 | 4, 42 |
   | 16 MiB with `RWF_DSYNC` | 6.9 | 5, 162 | 6.2 | 5, 121 |

   The probe slowed from 2.5 to 3.8 s during the `small` runs, so their loss is overstated.
2. **Wait, then form the batch.** A batch then holds all that arrived during the wait. With 300 targets the mean batch of
   `large` grew from 0.85 MB without a window to 2.6 MB. It is capped at 1,920 KiB, which needs one huge page: zeroing huge pages was 15% of the storage CPU.
3. **A window of 5 ms, a read cache, and an own session for the analyst.** Timing the two steps of each read showed that the targets now
   answered within 6 to 10 ms at p99, and that the rest was the lookup. `small --scale 0.25` with 300 targets, on a machine
   with other load, one run each:

   | Window | Resync jobs started in one loop iteration | Protected, s | Analyst p99, ms | Flushes a second | Device idle |
   | --- | --- | --- | --- | --- | --- |
   | None | 128 | 4.4 | 43 | 70 to 300 | 4 to 10% |
   | 5 ms | 128 | 5.6 | 33 | 1,200 to 1,500 | 8 to 14% |
   | 5 ms | 8 | 6.2 | 15 | 1,150 to 1,600 | 9 to 15% |
   | 12 ms | 8 | 5.2 | 37 | 300 to 580 | 4 to 8% |

   The scheduler now starts 16. Idle time explains only a quarter of the window's cost. With a short queue the kernel merges few flushes.
4. **Aligned flushes.** While the backlog exceeds 64 MiB, targets and metadata logs sync at multiples of 20 ms.
   In one pair of the runs above, write requests fell from 10,000 to 6,000 a second, flushes from 1,150 to 500, write amplification from
   2.12 to 2.08 and metadata CPU from 125 to 110 µs a file. Wrong guess: the time did not fall (5.3 and 5.4 s, against 4.7 s
   without a window). The device was idle for 15 to 21% instead, probably between a group of completions and the next polls.
5. **No window without readers.** It cost 13 to 27% of the time in the runs above, so it applies only for 10 s after a client's read from the device.

## Decision

The window is on by default, and `disk_window_size = 0` removes it for users who want throughput more than read latency.
[055](055-bursts-at-full-size.md) has the result at full size. The read cache and the analyst's session were not measured by themselves. The
session changes the benchmark, not the system, so figures from before it are not strictly comparable.
