# A late flag made newer contents unreadable

Found by a model-run check of the released programs.

**Symptom.** Stores failed in a metadata outage. Another client replaced the file before the flag arrived, and all reads then gave EIO.

**Cause.** The flag named a generation that was read after the failure. In an outage it had none, and applied to any contents.

**Fix.** A replacement drops the mapped pages, so it follows each store into a page of earlier contents. `kMappedStores` therefore names the newest generation that the writer had
read or written at the write-back, and the shard decides. A `write` can follow an unknown replacement, so it gets a `kWrites` request of its own, by the earlier rule.
The protocol is unchanged.

**Rejected.** The writer's cached attributes alone: a read does not update them, so a store into the replacement would be hidden. A stored time of the replacement: it needs comparable clocks.

**Test.** `FailedSave.OfStoresInAPartitionDoesNotFlagALaterReplacement` and the two that follow it.

**What remains.** If the writer's own truncation or hole punch is still queued before the discarded stores, their generation is unknown, and the flag applies to any contents.

**Simulation.** The fix hid the planted bug `flag-ignores-next-lock-owner`: no seed of 3,000 found it, because the shard now refuses the flag of a writer that has not seen the new contents.
In half of the cases the workload now reads those contents first.
