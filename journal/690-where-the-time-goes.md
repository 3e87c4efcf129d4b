# 690. Where the time of the main job goes

## The question for separate machines

[602](602-forty-million-files.md) reached the rate in part of a run, with too few storage hosts, and did not measure why machines waited.
**Are 40 million files protected through 2,000 mounts in 5 minutes, beside a removal and an analyst? What limits that, and what makes the last hosts last?**
One machine ends at about 17,000 files a second. The same hosts also record a history with leases, on separate kernels and with power loss.

## Set-up

76 virtual machines: 15 metadata nodes (5 formatted, 10 joined; 240 shards, 4 threads each), 600 servers on 20 hosts, and 2,000 mounts on 40 hosts, all with 8 cores, and one host for the analyst.
TLS and default options, except for a `target_cache_size` of 64 MiB. Each mount has 16 ranks. They write 40 million files of 64 bytes with two mirrors and `fsync`, 8 deep under a quota.
The lab's count of files is real, and its 150 TB are not. An analyst with another uid reads 200 files a second, open loop. The network is tunnelled in user space, with a round trip of at least 2 ms.

`scripts/profile_burst.py` sampled each host and timed `scripts/peers/posix_burst.cc`. A temporary patch summed the time of each RPC method at both ends.
**Each column is one run, and the two commits ran on different machines.** The hypervisors took more CPU time from the second set, so its columns do not compare with the first set's.

**The limit** is the same burst on FUSE servers that do nothing, measured with a fifth of the files and 8 ranks, and multiplied by five.
The network's floor is lower: a rank writes 1,250 files, each with 5 round trips in series, which is 12.5 s. The bytes take under a second of the disks.

## The table

| | 7ffb4314, alone | 7ffb4314, beside `rm -r` | a638136f, alone | a638136f, beside `rm -r` |
| --- | --- | --- | --- | --- |
| **Limit**: half of the hosts; 90%; the last, s | 23; 29; 37 | The same | 21; 37; 45 | The same |
| **Durable**: half; 90%; the last, s | 244; 258; **301** | 372; 375; **378** | 335; 349; **over 415** | 304; 326; **641** |
| Over the limit: at 90%; at the end | 9.0; 8.1 | 13; 10 | 9.5; over 9 | 8.9; 14 |
| The long tail, s | 43 | 3 | Over 66 | 315 |
| `resync wait`, started afterwards, s | 0.2 | 0.2 | 0.2 | 0.4, before the last host had finished |
| Removal of the previous 40 million, s | | 227 | | 539 |
| A file on the median host: median; p99; slowest, ms | 156; 343; 912 | 201; 709; 5,019 | 152; 493; 2,190 | 157; 482; 2,675 |
| The analyst's read: median; p99, ms | 131; 330 | 289; 795, later 200; 702 | 224; 769 | 185; 489 |
| The same when idle | 26; 49 | | 38; 90 | |
| **Client hosts** until 90%: mounts; ranks; tunnel and others; hypervisor; idle, % | 48; 14; 9; 5; 27 | 38; 11; 11; 5; 39 | 33; 10; 8; 14; 39 | 37; 11; 8; 15; 34 |
| **Metadata hosts**: node; tunnel and others; hypervisor; idle, % | 44; 20; 4; 33 | 61; 17; 5; 18 | 30; 16; 15; 41 | 45; 17; 11; 28 |
| **Storage hosts**: servers; tunnel and others; hypervisor; idle, % | 15; 16; 12; 57 | 18; 19; 8; 55 | 13; 12; 16; 59 | 15; 13; 20; 53 |
| A disk operation is pending: metadata; storage, % | 40; 61 | 31; 70 | 39; 55 | 43; 60 |
| Sent by a host: client; metadata; storage, MB/s | 4.0; 46; 1.5 | 3.1; 47; 1.4 | 3.0; 35; 1.3 | 3.2; 46; 1.3 |
| **A rank waits**, mean ms: for its create; its puts; its commit | 52; 24; 43 | 137; 9; 79 | 75; 15; 64 | 72; 20; 58 |
| The rest of a file, on its own host | 44 | 13 | 20 | 28 |
| Of the create: at the shard; of that in its queue | 37; not kept | 125; not kept | 57; 18 | 55; 22 |
| Of a put: at the server | 2.5 | 1.6 | 2.0 | 2.7 |
| One exchange of Raft; of that at the follower | 12; 2.6 | 20; 2.7 | 20; 2.0 | 16; 2.2 |

Interrupts are counted in more than one share, so the shares add up to a little over 100. Times include 4 to 15 s in which the ranks start and make their directories.
The third run was stopped after 415 s with one host unfinished. Afterwards, 38.9 million files of the fourth run were read through other mounts, with no wrong byte and no error.
That took 275; 305; and 339 s, when a time limit stopped the four slowest hosts. The first three runs were not read back, except for 20 s of the second.

## Why the last hosts were last

| Run | Cause | Evidence |
| --- | --- | --- |
| 1 | Slower machines | The last four were 10 to 12% idle, against 27%. The hypervisor took a quarter of two of them. The other two needed a third more CPU time for a file |
| 2 | Waiting for others | All hosts ended within 25 s. Metadata hosts were the limit, see below |
| 3 and 4 | One slow machine | The hypervisor took 38% and then 68% of the last host, which was 4% idle. The next three lost 34 to 48%. Without it, the fourth run ends after 368 s |
| 3 | Also slow shards | One metadata node lost 53%. On a fast client host the ranks' CPU time fell steadily from 27 to 4 s in 20, as the ranks on other shards ended |

A rank's files cannot move to another host, so only a cheaper mount shortens that tail. Leaders could move away from a slow node, but today they do only if its store stalls.

## What the hard cases found

**1. A total outage after growth.** The root group had moved to five of the nodes that joined. After a restart of all metadata nodes, no process found it: [the bug](bugs/root-group-not-found-after-restart.md).
With the fix, the same restart of 15 nodes with 50 million files served again after 7 s.

**2. A removal took a third of the burst's rate, and stalled it.** In run 2, the three compaction threads of a node were as busy as its four event loops. By then a node had written 35 GB to keep 3.6.
Ingestion reached its limit of 24 tables, so groups reported a slow store 605 times and changed leader 251 times. A removal's steps had a third of a thread, but their writes cost each of five replicas as well.

The options ran side by side, one on each of five nodes, with the same load for each store: 13 million files, then a burst of 250 s beside their removal. The nodes' speeds differ, so the bytes are the better measure.

| RocksDB | Read by compaction, GB | Its CPU time, s | Slow-store warnings |
| --- | --- | --- | --- |
| Before: compaction at 12 tables, a stall at 24 | 17.5 | 532 | 20 |
| Files of 2 MiB | 16.2 | 422 | 0 |
| Also cut at each shard and key type | 15.9 | 408 | 0 |
| Also at 20 tables, and not for deletions | 11.4 | 349 | 181 |
| Universal | 13.2 | 355 | 0 |

The next burst had a stall at 48 tables, and scans got a sixteenth of a thread on which requests queue. So it also removed fewer files.

| RocksDB | Read by compaction, GB | Its CPU time, s | Slow-store warnings |
| --- | --- | --- | --- |
| **At 24 tables (kept)** | 11.0 | 336 | 0 |
| At 24 tables, files of 4 MiB | 10.0 | 241 | 0 |
| At 12 tables of twice the size, files of 4 MiB | 10.3 | 244 | 0 |
| At 20 such tables | 7.1 | 200 | 0 |
| Universal, at 24 | 13.4 | 368 | 0 |

The burst wrote 11.5 million files instead of 10.6, and its slowest file took 3.4 s instead of 6.9. The two changes were not measured apart.
Small files save a tenth of the bytes, but need over 100,000 descriptors for a billion files. Larger tables double the memory of the buffers. Neither was kept, and neither was committed.
Wrong guess, as in [044](044-large-metadata-stores.md): that small files would let appended keys move down without a rewrite. The merge of level 0 dominates.

The smaller share first broke `rm -r`: 32 full pages on each shard took turns, so all exceeded the 60 s of a step, and the command failed while its job went on. A job now has two full pages on a shard.
Run 4 removed 40 million files that way. That has no regression test, since computation takes no time in the simulation. **The cost** is the removal's time: 539 s, partly because the last host kept the threads from counting as idle.

**3. Other traffic**, for 20 s each on 7ffb4314, with 8 ranks. These are the rates of four hosts, against 3,400 to 3,800 for plain tiny files.

| Pattern | Files a second for a host | Why |
| --- | --- | --- |
| Files of 32 KiB | 2,200 to 2,800 | `fsync` and `close` take twice as long |
| A temporary name and a rename | 800 to 2,000 | The rename took 70 to 190 ms; not examined |
| All ranks of a host in one directory | 370 to 860, and up to 11.6 s for a file | Probably the kernel's lock of the directory, and its partitioning; not examined |

**4. Growth.** With 8 ranks for 25 and 30 s, 5 nodes gave 52,000 files a second and 15 gave 139,000, which is 89% of linear. In run 1, 15 nodes held 180,000 a second until the first host ended.

**5. Faults at the peak**, on a638136f for 70 s: a metadata node and a server were killed, and restarted 40 s later. The rate was 153,000 a second, no call failed, and all files became protected.
The slowest file took 2.2 s on the median host, and 9.4 s on one that lost 74% of its CPU time.

## A history on separate kernels

3b2c0e45 on 22 machines: 12 mounts, eight of them with `-o leases`, with 2 to 17 ms of delay and 0.3% loss. In 170 s there were 21 faults: power losses of metadata nodes, a server and clients, pauses of nodes and mounts, and cut-off clients.
An independent recorder logged 198,554 calls, with immediate and delayed sync. Its checker allowed the clocks an error of 100 ms and found no violation, and `fsck` found none.
The longest call took 36 s. It does not cover mappings, locks or a staleness below 100 ms.

## What stands in the way

The job takes about nine times its limit, and the aim was two.

| Obstacle | Measurement |
| --- | --- |
| The mount's CPU time | A file costs a client host about 1.1 ms, against 0.16 on an empty FUSE server. At 75 s for the job, the hosts would have 0.6. [680](680-where-the-cpu-time-goes.md) has the floors |
| The metadata nodes' CPU time | About 0.3 ms for a file, or 110 s of their 120 cores. No function has 3% of it. A file writes its inode, its open and its results twice each, on five replicas |
| Two rounds of Raft for a file, each behind the previous one | 70 to 95 ms of a file's time. An exchange takes 12 to 20 ms on this network, of which the follower needs 2 to 3 |
| An analyst's read is five such rounds | It takes five times its idle median beside the burst |

Only another design halves these: one transaction for a file instead of two, which `-o deferred_creates` has but which needs a clock, or several files in one system call.
