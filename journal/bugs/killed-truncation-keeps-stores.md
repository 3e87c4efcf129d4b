# Mapped stores extended a file after its killed truncation

Found by a model-run check that kills random file operations. 0.5.0 has it too.

**Symptom.** A process was killed while its truncation to 0 bytes waited. The file then had zeros, followed by an earlier store into its mapping.

**Cause.** The kernel discards dirty pages only after a successful truncation. Their write-back follows the EINTR, and was queued behind the truncation, which still commits.

**Fix.** While the truncation is queued, `FileWriter` defers the stores beyond its size, and writes them only if it fails. A flush waits for those too.
From the commit until the pages are dropped, a write-back omits the bytes beyond the file's size. A later page read raises that bound, because another client may have extended the file.

**Rejected without an attempt.** A write-back that waits for the commit: the exit of the killed process waits for it, and so does a recall. Discarding the stores at once would lose them if the truncation fails.

**Tests.** `test_killed_truncation_removes_earlier_stores`, `test_killed_truncation_removes_stores_of_another_process` and `DeferredStores.*`, which also lets the truncation fail.

**Cost.** The deferred stores do not count against the write budget. They are at most the file's dirty pages.

**What remains.** By the code, the stores still come back if the truncation commits although its request times out, if their write-back waits for buffer space across the commit,
or if another client extends the file before the drop.

**Open regression**, found by a model-run test of this fix. The bound is the writer's committed size, which lacks another client's extension until the mount learns of it.
A store beyond the bound in that interval is discarded, although `msync` succeeds. A paused third mount keeps the interval open for over 0.3 s.
`test_store_follows_a_killed_truncation_and_another_clients_extension` is expected to fail.
