# Mapped stores extend a file after its killed truncation

Found by a model-run check that kills random file operations. 0.5.0 has it too.

**Symptom.** A process is killed while its truncation to 0 bytes waits. The file then has zeros, followed by an earlier store into its mapping.

**Cause.** The kernel discards dirty pages only after a successful truncation. Their write-back follows the EINTR, and is queued behind the truncation, which still commits.

**Fix.** The drop of the removed pages [starts with the truncation](store-during-truncation-is-lost.md), so their write-back follows the kill at once. The stores enter `FileWriter`'s queue behind an operation that asks the shard for the file's size, and removes the bytes beyond it.
That request follows the stores, so it sees each extension that preceded one of them. If the truncation or the request fails, all stores are kept. The write-back does not wait.

**Tests.** `test_killed_truncation_removes_earlier_stores`, `test_killed_truncation_removes_stores_of_another_process` and `test_extension_after_a_truncation_has_no_earlier_stores[True]` fail without the fix.
The simulated kernel has no dirty pages.

**Cost.** After a killed truncation, one request for all write-backs that are queued together.

**First attempt (c2f7c3e5).** It cut the write-back at the size that the mount knew. That lacks another client's extension, so a store was discarded although `msync` succeeded, in 7 of 7 runs.
`test_store_follows_a_truncation_and_another_clients_extension` guards against that.

**Rejected.** A write-back that waits for the commit: the exit of the killed process waits for it, and so does a recall. Discarding the stores at once would lose them if the truncation fails.

**What remains.** An extension that commits between the truncation and the size request keeps the earlier stores too. See [900](../900-stores-beside-a-truncation.md).
