# Parity for a shared file without a fold

## Problem

`shared` wrote 2.26 bytes for each logical byte, where 8+2 needs 1.25. Each record was a patch, and resync folded the nine or
ten patches of a chunk into a new stripe.

## Options

| Option | Verdict |
| --- | --- |
| Defer the fold until the chunk is full | Already done ([070](070-resync-scheduling.md)). It cannot go below 2.25. |
| One stripe whose units consist of several writers' blobs | Not built. Reads, repair and the placement rule all assume that a unit is a blob. |
| Clients stripe large records, and resync adds parity to each layer | Chosen. A layer could already hold parity, and reads, repair and fault tolerance already work by layer. |

A copy is tiled if at most 15 layers fill the whole chunk with no overlap. That bounds its record, and wastes no
space. Any other chunk is folded as before. So is one with a second data mirror, because the placement rule compares
units of one generation.

Later, [240](240-patches-with-redundancy.md) gave every layer its own redundancy, which replaced tiling.

The cost is about 94 blobs for a chunk instead of 10, and nine stripes that three simultaneous server losses could hit
instead of one.

## Measured

`shared --scale 0.28 --storage 90 --clients 60` (2.24 GB) on an otherwise idle 32-core virtual machine, alternately, with
`large` of the same bytes. One run of the fold did not fit the time.

| | Durable, s | Protected, s | Write amplification | Storage memory, GiB |
| --- | --- | --- | --- | --- |
| Folded | 2.84, -, 3.26 | 6.01, -, 6.44 | 2.26 | 4.2 |
| Tiled | 2.83, 2.67, 2.34 | 4.32, 4.01, 3.68 | 1.27 | 3.3 |
| `large` | 3.12, 2.95, 2.74 | 3.13, 2.97, 2.76 | 1.26 | 1.9 |

That is 1.33 to 1.38 times the create burst, from 1.9 to 2.3. Each client buffers its records until it closes the file
(the close p99 is 95% of the time to durable), so few chunks are full before the writers end, and parity follows the
burst instead of overlapping it.

At scale 1 (`3e48eb0`, two runs), `shared` was durable in 5.2 and 5.5 s and protected in 8.8 and 9.4 s. `large` of the
same 8 GB took 5.9 and 6.7 s, so the ratio is 1.41 to 1.50. Resync read 39% of the file from disk, and the run peaked at
22 GiB, of which the clients used 9.4. Not tried: committing a record once its writer has moved to a later chunk.

## Bug found

The first version never finished: the shard refused every result whose layer was older than its chunk. The layout model
test and the new tests both failed on it.
