# 820. Where the time goes after the speed work

## The question for separate machines

[690](690-where-the-time-goes.md) is the table from before. Its two commits ran on different machines, so it could not show a gain.
**On the same machines, how long do 0.5.0 and the new code need for 40 million files through 2,000 mounts, and why?**
Does the new code also finish beside a removal, and with a metadata node and a server lost at the peak? One host ends at about 17,000 files a second, so it cannot tell.

## Set-up

That of 690: 15 metadata nodes (5 formatted, 10 joined), 600 servers on 20 hosts, and 2,000 mounts of 16 ranks on 40 hosts, all virtual machines of 8 cores with a tunnelled network.
The files have 64 bytes, two mirrors and `fsync`, 8 deep under a quota. Options are the defaults, except for a `target_cache_size` of 64 MiB. "New" is 5d4209b6, apart from two lines about lost locks.
It lacks the fixes of H7 and H8, and those that the testers' finds needed. **Each column is one run**, in this order, and the hypervisors' share changed from minute to minute.

**The limit** is the whole burst on FUSE servers that do nothing, on the same hosts: 21 s on half of them, 26 s on 90%, and 33 s on the last. The network's floor is still 12.5 s.

## The table

| | 7ffb4314, alone | New, alone | New, beside `rm -r` | New, two failures |
| --- | --- | --- | --- | --- |
| Files stored before, in millions | 0 | 0 | 40 | 80, half in the trash |
| **Durable**: half; 90%; the last, s | 238; 283; **410** | 221; 238; **over 530** | 303; 316; **over 340** | 257; 276; **289** |
| The last host but one, s | 323 | 281 | 319 | 286 |
| Over the limit: at 90%; at the end | 10.9; 12 | 9.2; over 16 | 12.2; over 10 | 10.6; 8.7 |
| The long tail, s | 127 | Over 292 | Over 24 | 13 |
| `resync wait` afterwards, s | 0.2 | 0.2 | Not run | See below |
| Removal of the previous 40 million, s | | | 318 | |
| A file on the median host: median; p99; slowest, ms | 136; 358; 1,539 | 123; 285; 762 | 133; 441; 1,650 | 139; 349; 1,885 |
| **A rank waits**, mean ms: in `open`; in `fsync` and `close` | 78; 66 | 72; 56 | 82; 65 | 81; 68 |
| The analyst's read: median; p99, ms. Idle: 26; 43 | 131; 241 | 53; 106 | 237; 678 | 222; 498 |
| **Client hosts** until 90%: mounts; ranks; tunnel and others; hypervisor; idle, % | 39; 11; 8; 10; 35 | 40; 12; 7; 6; 35 | 33; 10; 8; 9; 41 | 39; 11; 8; 8; 34 |
| **Metadata hosts**: node; tunnel and others; hypervisor; idle, % | 36; 19; 6; 40 | 31; 19; 6; 46 | 42; 16; 4; 38 | 36; 17; 6; 41 |
| **Storage hosts**: servers; tunnel and others; hypervisor; idle, % | 13; 12; 15; 59 | 12; 12; 12; 64 | 13; 12; 12; 62 | 15; 13; 19; 53 |
| A disk operation is pending: metadata; storage, % | 40; 52 | 37; 47 | 29; 52 | 35; 57 |
| Sent by a host: client; metadata; storage, MB/s | 3.3; 41; 1.2 | 3.6; 18; 1.4 | 2.8; 20; 1.2 | 3.2; 16; 1.3 |
| CPU time for a file: the median client host; the metadata nodes, µs | 1,210; 320 | 1,120; 225 | 1,230; 400 | 1,210; 300 |

**One host did not finish the second and third runs.** The hypervisor took 66% of it. It had written 968,000 of its million files when I began the removal, by mistake: I had taken its record of the first run for that of the second.
Its remaining creates gave ENOENT, and `rm -r` exited with 3, with 107 failures such as a directory that was not empty. I stopped it 340 s into the third run, at about 60% in three sampled directories, and replaced the machine.
Some hosts started the second run 10 s before the others; its times count from the first. The analyst read for 60 s of the first two runs, and 120 s of the others. Its idle figure is from the new code.

The new code was 16% faster at 90% of the hosts, and 7% at half. The hypervisor's smaller share of the client hosts can explain about 4 points of that, so only the bytes and the metadata nodes' CPU time are clear gains.
Beside the removal no node reported a slow store, against 605 times in 690.

## Why the last hosts were last

| Run | Cause | Evidence |
| --- | --- | --- |
| 1 and 2 | Slower machines | The last host lost 62% and 66% to the hypervisor, and was at most 10% idle. The next lost 37% and 35% |
| 3 and 4 | The same | The last host to finish lost 39% and 37% |
| The read-back | **Slow leaders** | Two metadata nodes lost 60 and 63%. From about 300 s on, the sampled hosts were two thirds idle or more, while some ranks of each waited for those nodes. I killed both after 464 s, and all hosts ended 14 to 45 s later |

## Failures, growth and a restart

In the fourth run a metadata node and a storage server were killed after about 60 s, and stayed down. No call failed. The slowest file took 1.9 s on the median host, and 2.8 s on the worst.
Afterwards 173,953 files had a copy on that server and counted as degraded, since its failure delay had not passed. None was stale or unavailable.

Then all 15 metadata nodes and all 600 servers were killed and started, with 80 million files and the mounts running. A listing succeeded after 6 s, all replicas had caught up after 120 s, and all files were protected after 154 s.
**All 40 million files of the fourth run were then read through other mounts, with no wrong byte and no error.** That took 493; 505; and 509 s.

## What stands in the way

The goals were 74 s alone and 150 s beside the removal. Both are missed, by a factor of two to four.

| Goal | Obstacle | Measurement |
| --- | --- | --- |
| H0 alone | The client hosts' CPU time. At 74 s they have 590 µs for a file | They use 1,120. A mount sees a file every 10 ms, so its code is always cold, and no function has 2% ([805](805-walk-steps-without-handlers.md)). The same cost makes a slow host the tail |
| H0 alone | Two rounds of Raft in series for each file of a rank. At 74 s a file may take 59 ms | It takes 130, while each kind of host is a third idle or more. More threads for each node and overlapping rounds were not tried ([810](810-counts-of-a-small-file.md)) |
| H0 beside the removal, H10 | A removed file writes five keys on five replicas ([795](795-speed-of-a-removal.md)) | The removal adds 170 µs of the metadata nodes to each written file. I had expected 100 s from the runs on one host; it took 318 |
| H11 | A read is five requests in series, which wait behind rounds of writes | 2.5 times its idle p99 in the second run, and 12 and 16 times in the later ones. I did not find why they differ |
| H12 | Not examined | 1.9 s on the median host, with both failures at once |
| The tail | A leader leaves a node only if its store is slow, and not if its CPUs are | The read-back above. A mean file took 165 ms, which is 207 s for a rank, but the slowest ranks needed 500 |
| H1, H3 | The same flat cost, with 1,000 processes on 32 cores | [821](821-checkpoint-runs.md): no gain from this work on one host, where no CPU is idle and no network is tunnelled |

## The two open questions of one host

- **Leases slow the write** because a caller of the burst needs longer for a file than a name's timeout of 100 ms. The kernel's cache then misses, and the mount pays for leases that save nothing. [680](680-where-the-cpu-time-goes.md) has the counts, and 821 still shows 16 to 19%. Only a longer timeout helps, and that lengthens each wait for a silent mount.
- **Spinning ranks slowed a create** because the mount ran under `SCHED_BATCH`, so each of its 23 requests could wait for a tick ([681](681-lone-calls-on-busy-hosts.md)). On an idle machine it now takes 1.2 to 1.4 times as long beside them (821).
