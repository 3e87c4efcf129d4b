# An immediate sync ignored a mirror that became stale after the save

**Problem.** A tester replaced a mirror between a background save and the `fsync`, which returned 0 with one copy. The writer remembered that its commit had left
no stale mirror, and the shard's check looked only at chunks with an unavailable blob. Clearing `nosync`, and adding a mirror or parity, did the same.

**Fix.** The reply of the check says that an immediate file has a stale mirror, and the writer then resyncs the file once, as it does after a commit.

| Option | Why not |
| --- | --- |
| Assess chunks without damage too | It finds only a tolerance of 0, not a stale third mirror, and the repair that follows fills no stale mirror |
| Resync in every sync | One more request for each call |

The common path sends no further request. No time was measured.
