# The cost of a FUSE round trip (G19)

## Problem

P2 keeps names, attributes and contents out of the kernel's caches, so each system call and each path component is a round trip to
the mount. The G19 programs make 5,000 to 23,000 of them. journal/222 measured 40 us at best, and could not explain 130 us for `ncatted`.

## Roofline

A FUSE server that does nothing answered reads of 8 KiB. Microseconds for a call, six runs, on an idle 8-core virtual machine with Linux 6.18:

| The server | One caller | Each of four callers |
| --- | --- | --- |
| Sleeps in `epoll_wait` | 63 to 105 | 79 to 82 |
| Polls | 35 to 39 | 78 to 83 |
| Sleeps, and moves to the caller's CPU | 65 to 96 | 81 to 84 |
| The same under `SCHED_IDLE` | 17 to 27 | 79 to 83 |
| Polls, and an idle thread keeps the caller's CPU awake | 30 to 39 | 64 to 78 |
| Polls, and such a thread writes the reply | 31 to 36 | 19 to 47 |

With both pinned to one CPU a call takes 12 to 15 us, and took 15 with the real mount. So the mount's own code is a few microseconds, and
the rest is two wake-ups of halted virtual CPUs. Moving to the caller's CPU fails because the scheduler wakes the caller on another
CPU if its own is busy. A CPU that runs only `SCHED_IDLE` threads counts as idle, so the caller stays.

## Two faults of the first polling

- **It often never started.** A trace of `ncatted` shows gaps of 100 to 900 us while the CPUs halt, and of 12 to 20 us while they do not.
  Polling needed 16 gaps below 200 us. That was the unexplained 130 us, and the reason why runs varied threefold. `ncrcat` is the same case.
- **On a busy host it doubled the round trip**, from 15 us to 30 or 40. The mount shared the caller's CPU, and `sched_yield` does not reliably pass
  the CPU to another scheduling group.

## Design

The event loop polls, and one `SCHED_IDLE` thread for each caller writes the replies from that caller's CPU. Putting the loop itself under
`SCHED_IDLE` was rejected: it could starve with all of its leases, needs a privilege to return, and serves one caller.

A reply thread can starve too, so the loop never waits for one. After 30 us it writes the same reply itself, and the kernel refuses the second copy.
Nothing polls unless the host has fewer runnable threads than CPUs.

Seconds on idle 8-core virtual machines with Linux 7.3, TLS, at a quarter of the size and with 2,000 files. Each cell has two to four runs. The hosts varied a lot.

| Version | One read, us | `ncatted` | `ncks` | `ncrcat` | `ls -lR` | `du` |
| --- | --- | --- | --- | --- | --- | --- |
| 2142576 | 31 to 38 | 1.30 to 2.04 | 0.30 to 0.32 | 2.49 to 2.54 | 1.18 to 1.58 | 0.36 to 0.47 |
| Polling after any kind of request | 24 to 33 | 1.71 to 2.07 | 0.25 to 0.28 | 1.76 to 2.25 | 0.56 to 0.65 | 0.22 |
| And reply threads | 15 to 20 | 1.26 to 2.78 | 0.19 to 0.33 | 1.00 to 2.79 | 0.34 to 0.48 | 0.11 to 0.19 |
| Which yield after each reply | 17 to 21 | 0.75 to 1.06 | 0.16 to 0.35 | 0.59 to 2.13 | 0.40 to 0.65 | 0.12 to 0.17 |

These three still stopped after a gap of 200 us. The final version has one threshold, 1 ms.

## Result, and what remains

docs/interface-performance.md has the final runs. Against 22a004f, the netCDF reads, `ncatted`, `ncks` and Fortran gain 10.5 to 13 times. These miss:

| Job | Gain | What remains |
| --- | --- | --- |
| Parallel netCDF writes | 3.2 | The kernel serializes the ranks on the inode's lock, at about 40 us for a write. Reply threads did not change that. With `FOPEN_PARALLEL_DIRECT_WRITES`, a program with the same calls took 1.2 to 2.4 s against 0.9 to 1.4: writes that extend the file stay exclusive |
| `ncrcat` | 4.2 | In a trace half of the time was inside the mount, with writes of 8 KiB at 75 us. The guess is page faults of new write buffers, because it writes each block twice. That was not confirmed |
| `ls -lR`, `du` | 4.4, 3.3 | A busy host does not poll. The pair in which the host became idle gained 6.1 and 5.9, which overstates it |
| `rm -rf` | 1.2 | One durable unlink at a time (journal/275) |

## Fewer round trips: nothing was safe

| Option | Why not |
| --- | --- |
| Entry and attribute timeouts within the lease | See below |
| The page cache for `read`, with such a timeout, and a drop of all pages before each new timeout | The drop makes a late timeout harmless for bytes, but not for the size. A read would end at the old end of the file |
| READDIRPLUS | Without a timeout the kernel looks up each entry again |
| A larger `st_blksize` | It is 1 MiB already. Debian's netCDF uses 8 KiB all the same |
| No FLUSH for read-only descriptors | The kernel releases POSIX locks only through it |

A timeout starts when the *caller* runs again after the reply (`fuse_time_to_jiffies` in `fuse_dentry_revalidate`, Linux 6.12). A timer signal that zeroes the
timeouts in the reply would cover a pause of the mount before its `write`. It would not cover a paused virtual machine, or a caller that waits for a CPU.
The mount could detect that afterwards and answer the next request with ESTALE, but `open` of a cached directory with `O_PATH` sends no next request.
A cached name also skips the search permission of other users.
