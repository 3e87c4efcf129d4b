# A drain stalled during the rolling upgrade

Found by a model-run check, before the release.

**Symptom.** With upgraded metadata nodes and storage servers of 0.5.0, `server remove` timed out for `-N 2 --ec 2+2` on six servers, and so did the next `wait-to-stop`.

**Cause.** A shard refused a result that lowered a chunk's fault tolerance whenever `assign_domains` had a better placement. A worker of 0.5.0 does not use that assignment.

**Fix.** A shard refuses the results of necessary work only in a finalized cluster. It still refuses those of rebalancing and of optional merges.

**Test.** None in the suite, which has no program of 0.5.0. The check's own script was run with that release.
