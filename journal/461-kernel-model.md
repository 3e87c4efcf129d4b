# Mounts in the simulation

**Problem.** The mount's wrong answers came from races with the kernel: a discarded reply, a size that is applied late, two lookups of one rename.
Real tests reach these by chance, and no seed reproduces them.

**Decision.** A model of Linux is a simulated process on its own host, so it runs while its mount is paused. Lookups, getattr and the permission check were
compared with `fs/fuse/dir.c`. The rest follows this journal's bug entries and was not compared with the source. The mount's helper threads make their system calls on the model too.

It is a scenario of its own, `--mounts`. The ordinary scenario draws leases of 20 ms and damages disks, whereas the mount's timeouts are constants.

Each tree and each file has one change at a time, so its history is a list, and a call may see any state from its start to its end. After a change with an
unknown outcome both states stay possible, and the workload makes another tree or file. This is simpler than a search for a linearization, and misses races
between two changes. Only the race for one rename has its own workload.

**Planted bugs.** A seed takes about 0.1 s of CPU. The rates are from versions of the workloads during this work.

| Bug | Failing seeds |
| --- | --- |
| [Two winners of one rename](bugs/g1-rename-race.md) | 157 of 600 |
| [A mapping ends before the size of fstat](bugs/mapping-ends-before-fstat-size.md) | 78 of 600 |
| [A moved directory keeps its node](260-directory-nodes.md) | 18 of 600 |
| [lseek returns an old size](bugs/c3-write-only-size.md) | 4 of 600 |
| [A paused mount keeps its pages](bugs/m1-paused-mount.md) | 2 of 400 |
| [setattr lowers the kernel's size](bugs/setattr-lowers-kernel-size.md) | 2 of 400 |
| [link lowers it](bugs/link-lowers-kernel-size.md) | 2 of 800 |
| Directory entries are answered from memory for 10 ms (not committed) | 26 of 400 |

**What failed.**

- The paused mount's pages were not found in 600 seeds. Probably each thread soon sent a request, and then slept through the pause. Some threads now only poll a mapped byte, and long runs have more pauses.
- The bug of `link` was not found in 1,000 seeds. It took a load right after the call, and preemptions of up to 100 ms.
- With `--mounts`, `lease-used-after-expiry` was not found in 1,000 seeds, and `reply-before-recall` not in 600. The guess is that each walk still waits for a directory without a lease.

**Found, and open.** In 2 of 5,600 seeds without a fault, a library's rename waited for a reserved name until its timeout of 2 s (`error without a fault`).
Both followed an ESTALE on a mount. From reading: for 2 s after that error, each lookup of the thread counts as the kernel's retry. If the mount may not inspect the
thread, each such lookup of an absent name reserves it for another second. No answer was wrong. The fix is to count only one walk as the retry.
