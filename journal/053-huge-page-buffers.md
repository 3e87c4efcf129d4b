# Direct-I/O buffers from huge pages, and the disk probe

## Problem

The probe took 18 to 41 s for the same 32.7 GB, and `large` beat it ([004](004-baseline.md)). The virtio device processes
each physically discontiguous part of a request separately, so its speed depended on which pages the kernel had
given to a heap buffer.

## The disk

System calls alone, on an idle 32-core virtual machine, 3 GB for each cell, one run:

| Writers | Scattered 4 KiB pages | Huge pages |
| --- | --- | --- |
| 600 files, 512 KiB durable writes | 1.53 GB/s | 2.97 GB/s |
| 16 files, 4 MiB writes, one sync | 1.33 GB/s | 2.01 GB/s |

The disk also has phases of its own. GB/s of each 4 GB in two consecutive runs of 16 writers with huge pages:
5.2, 5.5, 5.6, 0.7, 0.5, 0.8, 3.8, 3.8, and then 5.6, 5.6, 5.6, 0.7, 0.5, 0.5, 0.7, 1.9. That looks like the host's
write-back cache filling up. So the benchmark now probes before and after the run, and takes the faster result.

## Options

| Option | Outcome |
| --- | --- |
| Huge pages for the whole heap | Doubled the memory ([004](004-baseline.md)). |
| A huge batch buffer for each target | Not built: reads would still use scattered pages. |
| A first-fit pool for each event loop, behind `FileSystem::allocate_buffer()` | Chosen. Batches, reads, the Raft log and the probe use it. An idle loop keeps one page of 2 MiB. |

## Gain

1,000 processes on the idle machine, one run each, with only the pool switched:

| Run | Heap: durable, protected, s | Pool: durable, protected, s |
| --- | --- | --- |
| `small --scale 0.35` | 5.2, 5.4 | 3.5, 4.6 |
| `large --scale 0.5` | 4.7, 4.7 | 5.0, 5.0 |

The heap run of `small` was the machine's first, which also pays for the host's page faults, so the gain is overstated.
`large` gained nothing: a freshly started machine probably still hands out contiguous pages.
