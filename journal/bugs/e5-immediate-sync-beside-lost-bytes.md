# An immediate save failed on bytes that were lost earlier

Found by a model that did not write the code.

**Symptom.** After `ftruncate`, `fsync` waited 60 s and gave EIO, although both mirrors had the write.

**Cause.** The reply to a truncation has no layout, so the writer assumed a stale mirror, and its resync met the lost bytes.

**Fix.** A resync that fails on lost bytes counts as done if no mirror is stale. The first attempt skipped the resync whenever no mirror was
stale; `ImmediateSyncProtectsBeforeReturning` showed that a truncation leaves other work for it.

**Test.** `test_immediate_save_succeeds_beside_lost_bytes`.

**Cost.** One more round trip after such a failure.
