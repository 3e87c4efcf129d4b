# Where the CPU time of a small file goes (H1 to H5)

All runs are `small` by paths 8 deep, with 8 callers on each mount, TLS, a quota and tmpfs. Every byte was read back. The 32 virtual CPUs (Intel, no performance counters) were shared,
at a load average of 100 to 1,500. So this entry has CPU times and counts. **Nothing was timed on an idle host,** and the phases' tails were not measured.

## The profile

400 mounts, 600 storage servers, 5 metadata nodes and 200,000 files, with the prototype of [682](682-batched-replies.md). One run of `perf record -e cpu-clock -g`. Cells are µs for a file, as write; read.

| Cause | Caller | Mount | Metadata | Storage | All |
| --- | --- | --- | --- | --- | --- |
| User code, with its copies and libraries | 19; 21 | 430; 329 | 186; 115 | 129; 43 | 765; 508 |
| TLS | | 29; 16 | 9; 6 | 26; 12 | 64; 33 |
| Kernel: FUSE and path walks | 55; 52 | 40; 40 | | | 95; 92 |
| Kernel: wake-ups, switches and epoll | 32; 27 | 64; 51 | 5; 5 | 15; 7 | 116; 90 |
| Kernel: TCP | | 42; 27 | 23; 18 | 28; 14 | 93; 59 |
| Kernel: /proc and the caller's memory | | 21; 15 | | | 21; 15 |
| Kernel: tmpfs and page faults | 2; 12 | 6; 22 | 11; 3 | 46; 16 | 65; 51 |
| Kernel: other | 4; 5 | 46; 32 | 5; 3 | 16; 4 | 71; 43 |
| **Sum of the samples** | 113; 116 | 678; 531 | 239; 149 | 259; 95 | 1,289; 891 |

The counts for a file are from 100 mounts and 100,000 files. System calls and FUSE requests come from tracepoints that lost events, and are scaled to one `close`.

| Count | Caller | Mount | Metadata | Storage |
| --- | --- | --- | --- | --- |
| System calls | 4; 4 | 53; 50 | 5.6; 5.4 | 7.2; 2.3 |
| Of those, sends on TCP | | 1.2; 0.7 | 1.3; 1.3 | 0.6; 0.4 |
| Context switches | 22; 21 | 6.4; 6.7 | 1.8; 1.6 | 2.4; 0.9 |
| Requests served | | 23; 22, of which 16 are for the path | 2.2; 3.0 | 2; 1, by the layout |

## The floor

The same machine and density, 75 mounts on six cores, for the write. One run each.

| Program | µs for a file |
| --- | --- |
| FUSE servers that do nothing, with the directories cached: 7 requests | 60 in the caller and 44 in the server |
| The same with the 23 requests of a mount without a clock | 124 and 125 |
| The stream probe, for two copies | 120 |
| The **limit** of H1, which is the first row and the third | 224 |
| The least without a clock, which is the second row and the third | 369 |

By CPU time the write is thus at 5.8 times the limit, and the read at 4.0. The elapsed times of [641](641-checkpoint-runs.md), on another processor, gave a larger limit and smaller ratios.

## Changes

Two clusters ran at the same time on the same six cores, so they had the same noise. Such a pair repeats a difference within about 2%.

| Change | Gain in all processes, write; read |
| --- | --- |
| [681](681-lone-calls-on-busy-hosts.md): no `SCHED_BATCH`, and no spaced rounds for few callers | -2%; -1%, in one run. A lone call beside spinning processes takes 1.5 ms, not 68 |
| [682](682-batched-replies.md): batched replies | 11 to 12%; 10 to 17% |
| Two coroutines and a few clock reads less for each step of a path | 0.7 to 1.4%; 1.0 to 1.4%, in three runs |

All three, with 50 mounts, 50 storage servers and 20,000 files. "After" also has 50 minutes of other changes. Cells are µs in all processes.

| Burst | Write, before | After | Read, before | After |
| --- | --- | --- | --- | --- |
| `small` | 1,440, 1,704, 1,639 | 1,311, 1,527, 1,508 | 1,129, 1,169, 1,170 | 1,038, 1,045, 1,022 |
| With `-o leases`, 40 mounts | 1,821 | 1,773 | 932 | 929 |
| Files of 3.75 MB with two mirrors, 10 mounts | 23,570 | 23,356 | 14,576 | 14,795 |

## Measured, and not kept

| Attempt | Result |
| --- | --- |
| Profile-guided compilation of the libraries, trained on this burst | 7 to 8%; 8 to 9%, in two runs. It needs a generated profile of 3.5 MB in the repository that each change outdates, or a build in two stages with a cluster in between |
| jemalloc's `thp:always` in all processes | 2 to 5%; -2 to 2%, although a read's page faults fell from 9 to 2 or less. [363](363-huge-pages.md) has its cost in memory |

## What stands in the way

| Goal | Obstacle | Measurement |
| --- | --- | --- |
| H1, write | It is near: 8 to 10% less than the 4.3 to 5.1 of 641 would be 3.9 to 4.7. The rest is user code without a hot spot | Besides `memcpy` and the clock, no function of the mount has over 11 µs |
| H1, read | Without a clock, the kernel sends 16 requests for the path, and each of `open` and two `read` calls asks a shard | The requests cost 145 µs more than the limit's before any code of ours runs. The metadata nodes take 149 µs, and the goal allows 672 for everything |
| H1 with leases | A caller of this burst needs about 190 ms for a file, and a name's timeout is 100 ms. So the kernel's cache mostly misses, and each leased reply checks leases and renames | 17.5 requests for a written file, not 7. The lookups take 68 to 135 µs, against 37 without leases, and renewals add 0.6 metadata requests. In simultaneous runs the write costs 16 to 24% more than without leases. Longer timeouts would lengthen each wait for a silent mount |
| H2 | Not worked on | |
| H3 | Each of five nodes applies every change, and the code is flat there too | 254 µs by the processes' clocks. Encoding, the write buffer and the leader's batch are the largest, with 11 to 17 µs each |
| H4 | Each call of IO500's metadata phases needs a round trip or a commit, and two requests for each directory | A lone `stat` takes 0.3 to 0.5 ms here, and a create 1.5 ms. The 0.6 of [656](656-comparison-with-cephfs.md) is from an overloaded host, where 681 removes 4 ms from such a request. It was not measured again |
| H5 | Nothing here changes the library's burst. It shares the flat cost of the servers and the transport | The storage servers alone take 259 µs for a file that the stream probe moves in 120 |
