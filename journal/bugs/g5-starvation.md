# Listings and directory moves starved

**Found by:** A model that did not write the code.

**Symptom:** A listing beside cross-shard renames, and `ridge mv` of 12,000 directories, timed out.

**Cause:** A listing needed an instant without any locked name. Directory moves polled for their lock.

**Fix:** A waiting listing makes further preparations in its directory retry. Directory moves queue at their coordinator, and coordinators queue at the lock. That was not enough for `ridge mv`: at a load of 110, the last of its 4,096 concurrent requests still waited for 60 s. It now sends 256 at a time. Only the original script shows that case, which depends on the speed of the host.

**Tests:** `WaitingListingPrecedesLaterPreparations` and `DirectoryMoveLockPassesToTheWaitingTransaction` in `tests/unit/namespace/transaction_test.cc`.

**Cost:** Renames into a directory pause while a listing waits. Not measured.
