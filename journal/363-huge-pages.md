# Huge pages for code and heap

## Problem

In a profile of unbatched puts on a busy virtual machine, `__errno_location` took 4 to 5 µs for a file, and the stub of `clock_gettime` 9. Both have a few instructions.
So the cost of a message seemed to follow the number of pages that it touches: a process that wakes after dozens of others misses the TLB, and walks nested page tables.
The machine has no performance counters, so this is an inference.

## Options

CPU time of all processes for an unbatched small file, in memory with TLS. On the busy machine (load average 60 to 200), the variants ran at the same time on the same cores.
The idle machines are those of [362](362-inline-transfers.md), and their figures compare medians of three or four runs.

| Option | Busy | Idle | Memory | Kept |
| --- | --- | --- | --- | --- |
| `MADV_COLLAPSE` on the program's code, which is linked at a 2 MiB boundary | -22%, -16%, +5% | +2%, 0%, -10% | None: the page cache holds the pages | Yes |
| The first 64 MiB of the main thread's heap | -23%, -7% | -5%, -9%, +24% | +17 to 30% for a client, +13 to 22% for a server | No: f8d012c, removed by 1d4e7a3 |
| jemalloc's `thp:always` with one arena | -41%, -33% | | +90 to 100% for a client, +55% for a server | No |

The first experiment, the last row, promised a third. That was the wrong guess: compilers on the same cores evict the page tables from the caches, and idle
machines show little of the effect. The code's huge pages stay because they cost nothing, and because a mount shares its host with busy applications. They need a file system with large folios.
jemalloc is now linked statically so that it shares them; that was not measured alone.

## A deadlock in jemalloc 5.3.0

The first version gave arena 0 extent hooks that called `madvise`. In each burst, a few of 150 servers then hung, and their files were rightly reported as unavailable.
Their stacks showed a thread that was merging free extents under the arena's mutex. Inside that, it initialized its thread cache, whose allocation needed the same mutex.
This probably happens when a new thread frees a large block before it has allocated any. That version was never committed. Do not install extent hooks on an arena that threads share.
