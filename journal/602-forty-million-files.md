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
