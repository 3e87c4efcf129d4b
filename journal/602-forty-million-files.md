# 40 million files

## On one machine

One run of commit 4f5ce14e on an idle 32-core machine: 5 metadata nodes and 48 servers of `ridge local up --tls`, on tmpfs, with the trash on. 24 library clients stored
40 million files of 64 bytes with two mirrors under a quota (`ridge bench checkpoint --config FILE --workload metadata -N 2 --scale 0.05 --clients 24 --depth 1024 --preload 40000000 --keep-files`).

| Step | Time | Peak memory of the command |
| --- | --- | --- |
| Stored and protected | 334 s | |
| `ridge du` | 0.03 s | 37 MiB |
| `ridge resync wait DIRECTORY` | 0.08 s | 37 MiB |
| `ridge rm -r` | 299 s | 37 MiB |

A metadata node used 4.1 GB of disk, and at most 2.7 GB of memory. The machine's CPUs were busy throughout.

## The question for separate machines

One machine's CPUs end at about 12,000 files a second through mounts. So it cannot show this: **does the rate through mounts grow with the metadata nodes, up to 133,000 files a second?**
And does that hold while the previous checkpoint is deleted, analysts read, and a metadata node and a server are lost?

By the CPU time on one machine, that rate needs about 200 cores for callers and mounts, 60 for metadata and 30 for storage, before the cost of a real network.

## Separate machines

Commit 66b409eb, with TLS, default options and 240 shards, on virtual machines: 8 cores for a metadata node, 20 and later 32 client hosts of 8 cores with 2,000 and 2,016 mounts,
and 600 servers on 10 hosts of 4 cores. `scripts/peers/posix_burst.cc` wrote files of 64 bytes with two mirrors and `fsync`, 8 deep under a quota. An analyst read 200 files a second.
The network was tunnelled in user space: a round trip took 3 ms when idle, and a connection 10 to 50 ms under load. The hosts of the virtual machines took 20 to 45% of their CPU time.

| Run | Metadata nodes | Ranks for each mount | Files a second | Metadata threads busy | Analyst's p99 (idle: 25 ms) |
| --- | --- | --- | --- | --- | --- |
| 40, 30 and 30 s | 5 | 8 | 76,700; 69,900; 70,100 | 75 to 90% | 315 ms |
| 40 and 25 s | 15 | 8 | 132,100; 138,500 | 35 to 60% | 193 ms |
| 40 million files beside the removal of 16 million; a node and a server lost | 15, then 14 | 16 | About 75,000 | | 280 to 410 ms |
| 200 s, with the first fix below; a node and a server lost | 14, then 13 | 16 | 147,500 | | |

The ten new nodes had their replicas within 10 s of their start. The rate grew 1.9 times, 63% of linear, but at 15 nodes the metadata threads were not the limit: the storage hosts and the network were.
The removal took 77 s. All 40 million files were read back through other mounts in 325 s, with no wrong byte and no error. The 6,708 files that had only their first copy on the killed server were reported as lost, and were
intact after its restart. The slowest file took 10.7 s in the third row, and 4.5 s in the fourth.

The runs found two faults.

**Saturated servers got more work.** Once puts waited over 25 ms, the writers left their copies to the servers. That saves disk bandwidth for large files, but a copy of 64 bytes then costs a job, a read and a put instead of one put.
Five million files waited, and a storage host had 44,000 connections instead of 4,000. Writers now always store up to 4 KiB of redundancy themselves, and about 20,000 files waited. The third and fourth rows differ in more than that, so they do not give its gain by itself.

**Three shards were slow for ten minutes** after the metadata node's loss: 1.2 s for each file, so that their 24 mounts ended after 800 s, and the others after about 540 s. I suspected the write sets, the quota polls and Raft's spare followers first.
By the code, a new leader fetches the copies of ancestors with a timeout of 1 s. It sent those fetches to the dead node, whose silence counts only after 1.2 s, so it never searched for the new leader, and each path was refused and walked step by step.
A process now forgets the leaders on a node when the cluster map reports it down. `CallsWithShortTimeoutsLeaveASilentLeader` shows that fault and the fix in the simulation; the second loss did not repeat it on the machines.
