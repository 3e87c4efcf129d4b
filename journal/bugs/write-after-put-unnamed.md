# Writes after `ridge_put_unnamed` were discarded

A lead from a model that did not write the code.

**Symptom.** If the name existed, later calls of `ridge_write` on the handle succeeded, and their bytes never reached the file. If the name was free, they did.

**Cause.** An existing file gets a copy of the contents. The handle stays on the unnamed file, which its close deletes.

**Fix.** Writes, truncations and hole punches then fail with EACCES, and the message says to open the path. The handle is not moved to the other inode, because other threads may have calls in progress on it.

**Test.** `CApi.UnnamedFileRefusesChangesAfterItsCopyWasStored`, which failed before.

**Concurrent writes.** Another such model found that the writes of another thread during the copy were still lost. Changes now wait for the put, and the put for them
(`test_put_of_an_unnamed_file_stores_or_refuses_concurrent_writes`, which failed before).
