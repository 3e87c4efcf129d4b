# The shape of a chunk: layers, with parity inside

## Problem

A chunk must represent first writes, patches from many writers, holes, folded units, parity, a stale copy and a
retained copy, and every combination must be safe when a resync result arrives late. Each extra kind of record
multiplies the cases.

## Options

| Option | Outcome |
| --- | --- |
| Base units, patch blobs and zero ranges as three record kinds | Rejected. Three readers, three repair paths. A base over `[0, length)` also stores 7 MiB of zeros for 4 KiB at offset 7 MiB. |
| One kind, the layer: a list of ranges whose bytes are concatenated and cut into units | Chosen. A patch is a layer of one unit, a folded chunk is one layer, and sparse chunks cost what they hold. |
| Zero ranges as layers without blobs | Tried on paper, and wrong. Pruning a zero layer with nothing under it looks harmless, but a fold of an older generation that commits afterwards brings the erased bytes back. |
| A mask (`data_ranges`) on the copy | Chosen. Zeroing shrinks the mask, and a late fold goes under the mask. |
| Parity as a copy of its own that names its source | Rejected. Every reader has to compare identities. |
| Parity inside the layer that it was computed from | Chosen. It cannot outlive its units or meet other ones. The identity is still in each blob's header, and rebuilt bytes are still checked. |

## Stale copies as sources

A byte whose newest layer has generation g has not changed since g, so every copy at generation g or later holds
exactly that byte. One rule (`group_by_sources`) therefore gives reads, repair, `fault_tolerance` and the lost
ranges. It made a second rule unnecessary: the shard need not choose the primary by health, because a patch on
a mirror whose base is on a dead server is still readable through the other mirror.

A fold erases that history. So when a resync can fold the primary but cannot write the other mirror, it drops
the fold, unless 16 layers have piled up.

## Huge files

Truncating, extending or deleting a mirror touches every chunk. The file records a sweep, visits 64 chunks at
once, and `normalize_chunk` applies the rest on every load. Counters are sums of flags stored in each chunk, so
they are exact at any point of a sweep.

Wrong guess: deriving a chunk's old contribution from the present layout. An empty chunk counts as current for
a parity mirror that was added later, so the counter would go below zero. The flags now list the mirrors.

Split and restore stay single transactions, limited to 131,072 stored chunks (1 TiB).

## Late results

A chunk record is erased when it has no blobs. A result for the erased contents could then meet a new record
in which the mirror "holds less than g". `created_generation` rejects it.

## Checking the checker

The model test (1,000 seeds of 120 steps, results committed late and out of order) passed at once, which proves
nothing, so four bugs were planted by hand:

| Planted bug | Found at seed |
| --- | --- |
| No `created_generation` check | 18 |
| A late fold overwrites the mask | 2 |
| A stale copy is a source for one generation too many | 1 |
| A mirror advances during a zero sweep | Not found. It has its own test now. |
