# Mapped stores extend a file after its killed truncation

Found by a model-run check that kills random file operations. 0.5.0 has it too. It is open: the one attempt was undone.

**Symptom.** A process is killed while its truncation to 0 bytes waits. The file then has zeros, followed by an earlier store into its mapping.

**Cause.** The kernel discards dirty pages only after a successful truncation. Their write-back follows the EINTR, and is queued behind the truncation, which still commits.

**Tests.** `test_killed_truncation_removes_earlier_stores` and `test_killed_truncation_removes_stores_of_another_process` are expected to fail.

**Attempt (c2f7c3e5).** While the truncation was queued, `FileWriter` deferred the stores beyond its size, and wrote them only if it failed.
From the commit until the pages were dropped, a write-back omitted the bytes beyond the file's size.

**Why it was undone.** That size lacks another client's extension until the mount learns of it. A model-run test showed that a store beyond it was then discarded although `msync` succeeded, in 7 of 7 runs.
That is worse than the bug. `test_store_follows_a_truncation_and_another_clients_extension` shows it. Without a kill, a store during the running truncation is lost in the same way, with or without the attempt.

**Not tried.** Dropping the pages at the commit, before `wait_for_invalidation`.

**Rejected.** A write-back that waits for the commit: the exit of the killed process waits for it, and so does a recall. Discarding the stores at once would lose them if the truncation fails.
