# 2,000 mounts on one host

## Problem

The `large` burst through 2,000 mounts and 600 servers never printed a result ([641](641-checkpoint-runs.md#2000-mounts)), and with 8 ranks for each mount
the host ran out of process ids. A copy of the benchmark with a timestamp for each phase found two separate causes.

| Phase of 7ffb4314, one rank for each mount | Seconds |
| --- | --- |
| Start the cluster; the mounts | 3; 10 |
| Write until protected; read after the wipe | 11; 10 |
| Unmount | 55 of 2,000 mounts in 55 s, when I stopped it |

So the burst itself had finished, and [the unmounts stalled](bugs/unmounts-stall-among-many-mounts.md). The benchmark prints only after them.
They now take 16 and 23 s, in two runs. The pause that older kernels use instead was not measured.
With 8 ranks, the generator waits forever at its barrier once one of its threads cannot start. That hang leaves the CPUs idle.
8d5bd20 has the same loop. I did not run it, and do not know how long its clean-up took.

Wrong guesses: the same loop during the start of the mounts (a fifth of their CPU samples, but no stall), accept queues (no overflow) and ports.

## Threads

A mount took 8 process ids at rest, and kept each helper thread that it had ever started. 2,000 mounts and 16,000 ranks cannot fit in 32,768.

| Thread | Before | Now |
| --- | --- | --- |
| The event loop; the watchdog process | 1; 1 | 1; 1 |
| Readers of callers' paths; of their environments | 2; 1 to 4 | One for both. Up to 8 while other processes have blocked all of them for 20 ms |
| Refreshes; notifications | 1 to 16; 1 to 64 | They end after 0.5 s without a job |
| Bulk work; replies | Up to 8 of each | They end after 0.5 s; 0.1 s |
| The holder of the hidden directory | 1 | None. The descriptor stays in the queue of a socket |

The first thread of the two helper pools existed so that a job never ran on the event loop, which it waits for. Such a job now stays queued until a thread can start.

The first version still peaked at two more threads for each mount, in the first second of a burst. Each mount's first open looked up the hidden directory, although that was already held open.
And it added readers whenever the others were blocked, although they then waited for the same memory lock of one process.

The watchdog now sleeps until its deadline, for at most 300 ms, instead of polling every 100 ms. With that and the end of the unmount polls, 2,000 idle mounts use 0.5 to 0.9 cores
instead of 1.4 to 1.6, not counting the watchdogs.

The whole run with 8 ranks now peaks at 24,582 process ids: 16,000 ranks, 3 for each mount and 2,570 of the servers.

## Connections

The first call to a shard searched for its leader on all replicas, and the first keep-alive went to all of them too. Both now go to the preferred leader. If that
has just failed, the call moves after 250 ms, as on any established connection. With 5 metadata nodes, `large` and 2 ranks, one run each:

| | Start of the mounts, before | After | Write, before | After |
| --- | --- | --- | --- | --- |
| New connections | 28,800 | 15,100 | 32,700 | 34,800 |
| Searches for a leader, requests | 41,800 | 10,800 | 93,500 | 7,700 |
| Metadata CPU, s | 24 | 17 | 25 | 34 |

The write shows no gain: some connections open later, and the second run got less of the host.

## Where the time goes

2,000 mounts, 8 ranks each, 600 servers, TLS and tmpfs, with all of these changes. **Compilers and tests shared the host**, and left the
burst 10 to 14 of the 32 cores, so the times are upper bounds. Each is one run, without the read. Each server had a scheduling group, and the mounts shared one with the ranks, as with autogroups.

| | `large` | `small`, with 200,000 of its 500,000 files |
| --- | --- | --- |
| Protected, s | 24.2 | 50.8 |
| Limit: the stream and empty FUSE servers, s | 2.05 + 3.81, from an earlier run | 1.66 + 5.11 |
| Protected over the limit; the goal | 4.1; 3 | 7.5; 6 |
| Before the first file: 16,000 threads and their directories, s | 10 | 10 |
| Then half of the mounts, 90% and the last have finished after, s | 8.3, 11.3, 12.8 | 37.4, 40.3, 40.8 |
| One file: median, p99, s | 7.2, 12.4 | 2.6, 6.2 |
| CPU of the mounts, storage servers and metadata nodes, s | 117, 63, 56 | 387, 106, 154 |
| That CPU time on 32 cores, s | 7.4 | 20.2 |
| Requests of the mounts that a timer sends | 270,000, of about 470,000 | 620,000, of about 1,720,000 |

There is no long tail: the burst waits for CPUs. With 2 and 3 ranks, the read after the wipe took 11 and 15 s, and every byte was right.

What remains:

- **Timers.** Each mount sends about 6 pings, keep-alives, renewals and load reports a second. That is constant for a mount, but a slower burst sends more of them.
- **Cold mounts.** In `large` a mount writes only two files. It first needs about 18 TLS handshakes, and page faults for its buffers.
- **The memory lock of the ranks.** They are threads of one process, and the mounts read their paths and environments under its lock. In one sample of `small`, about 5,000
  reader threads waited for it. A lock that is handed to a sleeping reader is held until that reader gets a CPU. A slow read of the environment is now repeated less often; I did not measure that by itself.
  Waiting reads also cost 2.8 timer wake-ups for a file, to notice a reader that another process blocks.
- **Starved metadata nodes.** When they shared one scheduling group with the mounts, they were silent for over 1.2 s 10,000 times. Searches and relays then took the write of `large` with 2 ranks from 11 to 19 s.

| Attempt on the memory lock | Result |
| --- | --- |
| A slice of 0.1 ms for the reader, so that it preempts | No gain: 55 s against 44 s for 100,000 files, at another load |
| A larger `top_pad` of the ranks' allocator, on the guess that its `mprotect` calls are the writers | The same number of waits. I did not find the writers |

## Not done: sequential saves that extend a shared file

They still recall each mount that has the file open. A fault beyond the kernel's cached size gives SIGBUS without a request, and FUSE does not report a mapping, so no mount can
know that it may skip the recall. I found no option beyond those of [451](451-page-leases-end-with-a-recall.md) and [636](636-cost-of-many-mounts.md).
