# Batching on busy hosts (H1, H3)

## Profile and roofline

`posix_burst` writes and reads 24,000 small files by paths 8 deep, through 24 mounts of 8 threads. There are 36 storage servers and 5 metadata nodes, with TLS and tmpfs, on 8 cores.
Compilers kept the machine at a load average of 60 to 130, so equal runs differ by 15%. The caller's own CPU time is the gauge of that noise. Messages are TCP segments with data.

| For a file, before | Caller | Mount | Metadata | Storage |
| --- | --- | --- | --- | --- |
| Write, µs | 210 to 226 | 594 to 653 | 384 to 421 | 208 to 227 |
| Read, µs | 208 to 245 | 580 to 679 | 351 to 416 | 124 to 144 |
| Context switches of a write | | 18 | 4 | 3.5 |

No function of ours has 1% of a role. A FUSE server that does nothing costs, with its caller, 100 µs with the 7 requests of the limit, 187 with the directories' entries cached but not their attributes (16 requests),
and 258 to 290 with the 23 requests that a mount without leases gets. So the path walk in the kernel takes a third of the 900 µs that four times the limit allow.
In the real burst, the kernel's side of the same requests costs about 480 µs, probably because of cold caches.

The rest follows the number of messages. A write caused 4.5 to 4.9 between metadata nodes and a read 5.6 to 6.7, against about 2 between a mount and them. A round of Raft is about 14 messages, whatever it carries.

## Changes

1. **The mount holds its requests** while the host has more runnable threads than CPUs and another caller is between two FUSE requests (`RequestBatcher`). [332](332-batched-steps.md) did that for two steps of a write; this needs no knowledge of the step.
   It does not wait for a caller that paused after the same opcode last time, or that has needed no server for 64 requests.
2. **A metadata thread spaces its rounds** by up to 4 ms while over 16 threads of the host wait for a CPU (`RoundPacer`). [321](321-the-cost-of-a-raft-round.md) rejected a delay because it adds latency everywhere. This one is zero with spare CPU time.

Three alternating runs. Each row adds one change.

| | Mount to metadata, messages | Among metadata nodes | Metadata, µs | Storage, µs | All, µs | Caller, µs |
| --- | --- | --- | --- | --- | --- | --- |
| Write | 0.87 to 0.99 | 4.5 to 4.9 | 384, 419, 421 | 208, 225, 227 | 1396, 1505, 1527 | 210, 218, 226 |
| 1 | 0.58 | 3.3 | 377, 380, 374 | 221, 219, 220 | 1455, 1460, 1471 | 214, 212, 218 |
| 2 | 0.58 | 2.3 | 320, 323, 367 | 204, 201, 226 | 1347, 1313, 1505 | 210, 194, 230 |
| Read | 1.14 to 1.33 | 5.6 to 6.7 | 351, 358, 416 | 124, 126, 144 | 1266, 1288, 1484 | 212, 208, 245 |
| 1 | 0.46 | 3.1 | 254, 261, 263 | 83, 83, 85 | 1115, 1165, 1113 | 222, 237, 209 |
| 2 | 0.46 | 1.9 | 215, 225, 215 | 80, 83, 82 | 1068, 1086, 1036 | 223, 218, 203 |

The write took 4.8 to 5.5 s before and 5.1 to 5.8 s after, and the read 4.2 to 5.2 s and 3.9 to 4.1 s. The cores were shared, so the saved CPU time went partly to the compilers. An idle machine was not available.

**The cost** is latency on a host that is already short of CPUs: up to 20 ms for a step of a mount with several active threads, and up to 4 ms for a metadata request.

## What gained nothing

One or two runs each.

| Attempt | Result |
| --- | --- |
| Confirm reads without the spare followers | 18 to 33% fewer messages among the metadata nodes, but no CPU time above the noise |
| No separate reply to a heartbeat that came with entries | No fewer messages |
| Rounds 8 or 15 ms apart | 1.8 and 1.6 messages, no less CPU time than with 4 ms, and a longer burst |
| Holding a mount's requests for up to 50 ms | The same counts as with 20 |
| A sleep of 1 or 3 ms before each `epoll_wait` of the servers | Up to a third of the metadata CPU time, but it delays each hop of a round |
| A sleep or `sched_yield` before each `epoll_wait` of the mount | The same 17 context switches |
| The mount with a higher priority, or a shorter or longer time slice | Preemptions fell from 12 to 3 or 4 with the priority, and the CPU time did not |
| `SCHED_BATCH` for the servers | A quarter fewer context switches there, and no CPU time above the noise |

Wrong guess: that the mount's context switches are its cost. With the callers under `SCHED_BATCH`, which the product cannot arrange, they halved, and the mount's CPU time fell by 5%.

## With the other changes of the same day

The probe of H1 with 100 mounts, 150 storage servers and 60,000 files, on all 32 cores at a load average of 120 to 210, in two alternating runs. "After" also has [511](511-tls-records.md), and fewer metadata requests for a call.

| | Protected, s | Over the limit | Read back, s | Over the limit | Metadata CPU, µs | Its busiest thread |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 20.0, 17.6 | 6.7, 5.2 | 21.7, 19.3 | 7.3, 5.7 | 591, 589 | 37, 41 |
| After | 20.4, 14.2 | 5.4, 4.7 | 17.0, 13.3 | 4.5, 4.4 | 492, 413 | 34, 26 |

H1 and H3 are missed in these runs.

## What remains

- The 16 FUSE requests for a path's directories: about 400 µs with their share of our code. Only the kernel's caches remove them.
- A read's page faults in the growing data cache: 40 µs of the mount.
- The library's bursts were profiled, and not changed by this: their largest items are copies, page allocation and encryption.
