# A stale mirror blocked a drain

Found by a model-run test on five servers, with three mirrors of 3+1, one of them stale and `nosync`.

**Symptom.** `server remove` ended with "cannot be placed", although the layout fits the four remaining domains.

**Cause.** The stale copy has a layer of the same generation as the base layers of the current copies, so the placement rule applies between them. The only domain that its stripe
did not use held the same bytes of another mirror. Current copies are rearranged in that case, but a stale copy cannot be rewritten.

**Fix.** If the rule leaves no domain, a unit of a stale copy only avoids the domains of its own stripe. No target may be down, and the cluster needs a usable domain for each copy.
If the mirror becomes current, resync moves its misplaced units, as it does for any other.

**Rejected by reading.** Rearranging the current copies frees the stale one from their generation. But that rewrites the whole chunk, and does not help two stale mirrors that block each other.

**Cost.** Such a unit adds nothing to the fault tolerance of the bytes that have not changed since.

**Retained copies.** A later model-run test showed the same refusal with resync paused, for a unit that only a snapshot refers to.
The exception now covers those too, if their stripe has parity. Without parity, the overlap could take the snapshot's redundancy, so the drain waits for resync.

**Tests.** `test_stale_mirror_does_not_block_a_drain`, `test_retained_copy_does_not_block_a_drain`.
