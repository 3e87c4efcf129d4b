# `rebalance` moved nothing right after `server enable`

Found by a model that did not write the code.

**Symptom.** It exited with 0 beside two empty servers, in 6 of 7 runs.

**Cause.** The shards still had the map in which those servers were failed, and the command ends at the first pass that moves nothing.

**Fix.** The request carries the command's map epoch, and the shard fetches that map first.

**Test.** `Repair.RebalancingFillsAServerThatWasJustEnabled`.

**Cost.** None known.
