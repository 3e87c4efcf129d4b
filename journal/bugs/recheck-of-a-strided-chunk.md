# The recheck of a damaged strided chunk exceeded the bound of one step

**Found by:** the simulation: seeds 10008835, 10009624 and 10010353 on bf94b79 ("unbounded step").

**Cause:** `recheck_chunk` derived the chunk's flags to compare them, and `store_chunk` derived them again. For a lost chunk each
derivation also assessed its fault tolerance, which is known to be 0. A chunk of 12,000 ranges took up to 2.1 million range
operations in one step. The work was linear, so the first guess, a quadratic loop as in H1, was wrong.

**Fix:** the flags are derived once, and a lost chunk is not assessed. Skipping only the assessment was not enough. Seed 10022209
then still failed, because resync planned and rechecked a lost chunk in one step. It now yields between them.

**Test:** those seeds fail without the change and pass with it. These changes have no test that is independent of a seed.

**Cost:** the recheck of an unchanged chunk also checks it for omitted bytes; not measured.

## Work that was quadratic in the number of copies

Seeds 20022788 and 20024334 still failed on 95c6c43. `plan_replacements` searched all copies for the sources of each damaged
layer, and repeated that for the same layer of every other mirror and snapshot. The result depends only on the layer's generation
and ranges, so `LostRangeCache` now computes it once for each pair. The plans are the same.

Both seeds pass. `WorkCount.FlagsOfALostChunkAreLinearInItsCopies` fails without the cache: 256,000 operations for 4 copies, and
936,000 for 8. A derivation is still one step, whose work grows with the chunk's ranges and distinct damaged layers.
