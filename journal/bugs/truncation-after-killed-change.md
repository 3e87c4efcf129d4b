# A truncation after a killed change never returned

Found by a model-run check of the [handling of killed callers](../710-abandoned-requests.md), before its release.

**Symptom.** After a process was killed in `ftruncate` or a synchronous write, the `ftruncate` of another process with a dirty mapped page hung, and with it all unlocks of the mount.

**Cause.** The truncation waited for the drop of pages that follows a killed change. That drop waited for a write-back, which the kernel holds until the truncation's reply.
A drop has a timeout during a truncation, but the end of the killed truncation's handler cleared the start time of the second. An invalidation of a range has no timeout.

**Fix.** A truncation waits without a timeout only for the earlier calls to the shard, which need no write-back. It waits for the rest of the killed handlers for at most 3 s.
A handler clears only its own start time.

**Test.** `test_truncation_with_a_dirty_page_follows_a_killed_truncation`.

**Cost.** Such a truncation takes 3 s, and the blocked drop ends just after its reply.
