# A file was not protected just after both waits had returned

**Found by:** the simulation, seed 20043807 on 487dd19.

**Symptom:** two of four servers are failed and return. 0.5 s after the faults, `repair wait` and `resync wait` have returned, and
the final check finds `files-1/file-2` not protected.

**Cause:** not diagnosed. Two seeds with the same message came from rebalancing that left a chunk needing resync; this one fails with
that fix. The file has no stale mirror and no exposed or degraded chunk; two chunks need resync.

**Fix:** none tried. The seed is the only reproduction.
