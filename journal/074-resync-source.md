# Where resync reads from

## Problem

Resync needs bytes that were in the writer's and the primary's memory a moment earlier. Reading them from disk competes
with the burst, and keeping them costs memory.

## Options

| Source | How |
| --- | --- |
| The primary's disk | `--cache 0` |
| The primary's memory | A target keeps blobs that await resync, up to `target_cache_size`; here 45 MiB |
| The writer's memory | After a put returns, the client stores the copies and parity and commits them with a second request. It keeps up to 24 MiB, and the shard takes over after 5 s. Built for whole-file puts of one chunk, and run with `--cache 0` |

## Measured

`ridge bench checkpoint --scale 0.15` (90 servers, 60 clients) on an otherwise idle 32-core virtual machine, alternately.
Each cell has three runs in order. Immediate sync is there for comparison.

| Burst | Source | Durable, s | Protected, s | Exposure p99, s | CPU for a file, ms | Client + storage memory, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `small` | Disk | 3.15, 4.59, 2.57 | 5.17, 7.81, 4.70 | 3.8, 6.3, 3.8 | 0.45, 0.69, 0.38 | 0.5 + 1.3 |
| `small` | Primary's memory | 3.18, 4.40, 2.44 | 3.53, 5.75, 3.35 | 2.7, 4.1, 2.2 | 0.40, 0.61, 0.35 | 0.5 + 2.7 |
| `small` | Writer's memory | 3.87, 6.19, 3.28 | 3.87, 6.20, 3.28 | 0.6, 1.0, 0.7 | 0.36, 0.59, 0.31 | 0.7 + 1.5 |
| `small` | Immediate sync | 5.13, 4.95, 3.59 | 5.14, 4.96, 3.60 | 0 | 0.45, 0.46, 0.29 | 0.6 + 1.2 |
| `large` | Disk | 4.10, 3.84, 4.48 | 4.91, 4.46, 4.76 | 2.9, 2.7, 2.7 | 44, 42, 41 | 0.9 + 2.0 |
| `large` | Primary's memory | 3.12, 2.95, 2.74 | 3.13, 2.97, 2.76 | 0.5, 0.5, 0.5 | 33, 34, 31 | 0.9 + 1.9 |
| `large` | Writer's memory | 2.89, 3.00, 2.99 | 2.89, 3.01, 2.99 | 0.4, 0.5, 0.5 | 26, 26, 25 | 1.4 + 0.9 |
| `large` | Immediate sync | 3.63, 2.48, 2.75 | 3.64, 2.49, 2.76 | 0 | 29, 23, 23 | 1.0 + 0.9 |

## Decision

The primary's memory is the default. From disk, protection takes 36 to 72% longer; `target_cache_size = 0` stays for
servers with little memory.

The writer's memory helps nobody. Its copies compete with the writer's next files, so a burst ends about when it does with
immediate sync, which exposes no file, needs less memory and has no second commit. `7690e98` adds it and `2ed2b44`
removes it. [231](231-writer-resync.md) later reversed this decision.

## Cheaper disk reads

A paced burst overflows any cache. With 1,000 processes (`small` at scale 0.35, share 10), protection took 6.0 to 7.3 s
with 16 MiB for each target, 7.8 to 9.3 s with 4 MiB and 9.6 to 9.8 s with none, at one disk read for each file.

A target now merges the resync reads of adjacent small blobs. One pair of runs at scale 0.1 on a busy machine, with half of
the data uncached, gave 387 against 403 µs of CPU for a file, 0.48 against 0.53 bytes read for each logical byte, and 2.92
against 3.06 s to protected. That is less than we hoped, and the times are within the noise.
