# The recheck of a damaged strided chunk exceeded the bound of one step

**Found by:** the simulation: seeds 10008835, 10009624 and 10010353 on bf94b79 ("unbounded step").

**Cause:** `recheck_chunk` derived the chunk's flags to compare them, and `store_chunk` derived them again. For a lost chunk each
derivation also assessed its fault tolerance, which is known to be 0. A chunk of 12,000 ranges took up to 2.1 million range
operations in one step. The work was linear, so the first guess, a quadratic loop as in H1, was wrong.

**Fix:** the flags are derived once, and a lost chunk is not assessed. Skipping only the assessment was not enough. Seed 10022209
then still failed, because resync planned and rechecked a lost chunk in one step. It now yields between them.

**Test:** those seeds fail without the change and pass with it. There is no test that is independent of a seed.

**Cost:** the recheck of an unchanged chunk also checks it for omitted bytes; not measured.
