# Concurrent writes of one mount relied on the same room of a quota

Found by a model-run check of [896](../896-growth-under-quotas.md). Release 0.5.0 also discards such writes.

**Symptom.** 32 processes on one mount filled a quota, on a cluster with one shard. Up to 19 of 64 files lost a write that had succeeded, and only `close` gave EDQUOT.

**Cause.** A write checked the room, and entered the `GrowthLedger` only when it was buffered. In between it can wait for buffer space, a range lease or a cap, and other writes then passed the same check.

**Fix.** The ledger has the growth from the check on. An immediate save of another file can still take the room during that wait, so the write checks again once it is buffered. If the room is gone, it is saved before it returns.

**Test.** `test_writes_that_wait_for_buffer_space_do_not_share_room`, which failed before.

**Cost.** No request without a quota, or while the shard's reservation has room.
