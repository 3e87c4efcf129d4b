# A killed page fault lost a later store

Found by a model-run check of the released programs.

**Symptom.** After a process was killed during a page fault, `msync` of another process lost a store, or a write-back undid the saved write of another mount.

**Cause.** The handler continued after the kernel had unlocked the page. Drops skipped that page, and the late result replaced the snapshot of a newer page.

**Fix.** The handler is [cancelled](../710-abandoned-requests.md) before the reply.

**Test.** `test_killed_page_fault_does_not_undo_a_later_store`.

**Cost.** None.
