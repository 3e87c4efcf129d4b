# The CPU time of a mounted burst (H1 to H3)

## Profile

`small` by paths 8 deep, with 8 ranks on each mount, 5 metadata nodes, TLS and tmpfs. Compilers and tests shared the 32 virtual CPUs, at a load average of 80 to 580.
The machine has no performance counters. Cells are µs of CPU time for a file, as write; read, from one run each, before the changes below.

| Mounts, storage servers | Caller | Mount | Metadata | Storage | All |
| --- | --- | --- | --- | --- | --- |
| 1 and 3, all processes on one CPU, no polling | 128; 129 | 365; 378 | 285; 309 | 161; 84 | 938; 899 |
| 100 and 150 | 226; 210 | 894; 813 | 525; 415 | 273; 117 | 1,918; 1,555 |
| 400 and 600 | 231; 235 | 1,215; 1,396 | 653; 662 | 410; 180 | 2,509; 2,472 |

The first row runs the same code for the same requests. So most of the cost is that of many processes on many CPUs, not of instructions. At 400 mounts:

| Cause | Write | Read |
| --- | --- | --- |
| The kernel prints `/proc/PID/mountinfo` for the mounts | 170 | 310 |
| The mount's replies to the kernel, two thirds of it to wake the caller | 110 | 117 |
| The mount's user code. No function has over 17 µs | 641 | 667 |
| The metadata nodes' user code; their TCP sends | 401; 96 | 376; 118 |

## Changes

Variants of the mount ran at the same time against one cluster, each with its own mounts and callers, so they had the same noise. Cells are the mount and its callers, as write; read.

| Change | Before | After | Set-up |
| --- | --- | --- | --- |
| 1. A table of mount points stays while it is used, and that of the mount's own root always | 1,130; 1,054 | 1,052; 1,035 | 140 mounts. At 400, printing the table fell from 136; 273 to 4; 9 |
| 2. On an overloaded host the mount's thread stays on its CPU, for 250 ms | 1,052; 1,035 | 1,002; 957 | The same run |
| 3. A small reply is one `write`, not two vectors | 1,002; 957 | 970; 945 | The same run |
| 2, for 1 s | 970; 945 | 903; 888 | The same run. In another, 2 s were as good as 100 s |

1. [491](491-one-request-for-a-call.md) dropped each table after 1 s, and measured with 4 mounts. The cost is the square of the host's mounts.
2. The scheduler moves a woken thread towards its waker. Once the mount cannot move, its callers probably come to it, and stay. With `taskset` on 32 of 128 mounts, they fell from 1,032; 984 to 753; 722.
   The binding begins at two runnable threads for each CPU, so a node with one spinning rank on each CPU never has it. It ends after 2 s, so that the scheduler can balance the CPUs.

The next two change the servers' cost, so they ran one after another, once each, with 200 mounts and 300 storage servers. About 8 threads waited for each CPU.

| Bounds | Metadata | TCP segments with data |
| --- | --- | --- |
| Rounds of Raft 4 ms apart; a mount holds its requests for 20 ms | 563; 557 | 11.6; 9.0 |
| 4. Rounds 20 ms apart | 396; 330 | 8.1; 7.8 |
| 5. And 100 ms in the mount | 329; 294 | 5.9; 6.3 |
| Up to 48 ms and 300 ms | 325; 248 | 7.0; 5.5 |

[510](510-batching-on-busy-hosts.md) found no gain from either, with 24 mounts. A delay that saves messages has to be as long as the scheduler's, so both now grow with the queue of each CPU, to 40 ms and 100 ms.
The second stays well below the 500 ms after which a silent storage server is replaced. Rounds are at most 4 ms apart for each waiting transaction, so a lone caller waits as before.
The first version counted the groups of the last two rounds instead. That count fell to one whenever a request found its thread idle: 451; 458 µs and 6.3; 7.0 context switches, against 393; 298 and 3.9; 3.7.
The host's load is sampled less often while the queues are long; that was not measured by itself.

## All changes together

200 mounts, 300 storage servers and 80,000 files, in three alternating runs at a load average of 290 to 510. Every byte was verified. "After" also has 40 minutes of other changes.

| | Caller | Mount | Metadata | Storage | All |
| --- | --- | --- | --- | --- | --- |
| Write, before | 221, 221, 226 | 1,026, 1,034, 1,159 | 570, 568, 627 | 270, 272, 291 | 2,088, 2,095, 2,303 |
| After | 183, 215, 222 | 774, 910, 945 | 343, 386, 509 | 230, 265, 288 | 1,529, 1,775, 1,963 |
| Read, before | 220, 216, 239 | 1,047, 992, 1,344 | 497, 498, 619 | 138, 138, 167 | 1,902, 1,844, 2,369 |
| After | 198, 228, 194 | 901, 997, 780 | 318, 392, 327 | 121, 137, 115 | 1,538, 1,754, 1,416 |

Files of 3.75 MB cost the mounts the same, in one simultaneous run: 6,983; 6,843 µs before and 7,025; 6,946 after. Each took about 520 page faults there, with only 16 files for a mount.

No idle machine was available, so H1 to H3 were not timed again, and neither was the holding of [510](510-batching-on-busy-hosts.md) on an idle host. By the code, holding, binding and spacing are all off while no thread waits for a CPU.

## Roofline

The limits of [600](600-checkpoint-runs.md) are 385 to 470 µs of 32 cores for a file. So H1 allows 1,540 to 1,880 µs for the write, and 1,160 to 1,410 for the read. The write is near its bound at 200 mounts, and 400 cost more.
The read and H3 are still missed.

| Floor for a file, µs | Write | Read | Source |
| --- | --- | --- | --- |
| 23 FUSE requests to a server that does nothing, with the caller | 260 to 290 | The same | [510](510-batching-on-busy-hosts.md) |
| The bytes | 150 to 175 | Half | The stream limit |
| Today's code with warm caches, on one CPU | 938 | 899 | The first table |

What stops the rest:

- **16 FUSE requests for the path.** Each costs two wake-ups, and touches about 20 tables of the mount with cold caches. Only a timeout in the kernel removes them. An endless timeout for a directory's attributes would remove the 8 getattr requests,
  because each lookup renews the mode. But `fstat` and the check of a walk's first directory would then use old attributes during a pause of the mount.
- **Four metadata requests for a read:** the open with its log write, a confirmation for the data, one for the end of the file, and the release. Without a clock each call needs its own.

Not built, with estimates from the profile: answers to a walk's steps without coroutines (60 µs, but a second copy of each handler's checks), reading the caller's path on the main thread (60 µs, but a page fault on this mount would deadlock),
and a dependency on a session's key without a read of the store (2% of the metadata nodes' time).

## `-o deferred_creates`

It stays. Three simultaneous runs with 4 mounts for each option, 8 ranks on each, and creates with `O_TRUNC`, at a load average of over 1,000:

| Option | Mount, µs | Seconds |
| --- | --- | --- |
| None | 428, 449, 523 | 4.6, 5.0, 4.6 |
| `leases` | 321, 322, 396 | 3.7, 3.9, 3.8 |
| `deferred_creates`, which implies `leases` | 284, 313, 343 | 3.8, 3.9, 3.4 |

It saves 3 to 13% of the mount's CPU time, and one of a file's two metadata requests. The elapsed times show no gain, but they say little at that load. Repeat them on an idle machine before removing it.

## What gained nothing

| Attempt | Result for the mount and its callers |
| --- | --- |
| The same addresses in all mounts (`setarch -R`), to share the branch predictor | -1%; -4%. It would give up address randomization |
| jemalloc's `thp:always` | 0%; +7%, and a quarter more memory. A read's page faults fell from 9 to 2.5 |
| libstdc++, libfuse and Abseil linked statically | +5%; +6% |
| `nice -15`; `nice 5` | -2%; 0%, and -9%; -10%. A mount with a lower priority would lose to spinning ranks |
| No polling | -1%; 0% |
| The mount's helper threads on its CPU too | -2%; -2% |
| Storage servers bound to a CPU | Their own time: -9%; +3%. Bound metadata nodes used more |
| Callers under `SCHED_BATCH`, which the product cannot arrange | -9%; -10%. It bounds the gain of writing several replies in one system call |

Wrong guess: that a mount is slow because it waits long for a CPU. With `nice -15` it finished 2.5 times sooner, and used the same CPU time.
