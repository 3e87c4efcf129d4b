# Writes after `ridge_put_unnamed` were discarded

A lead from a model that did not write the code.

**Symptom.** If the name existed, later calls of `ridge_write` on the handle succeeded, and their bytes never reached the file. If the name was free, they did.

**Cause.** An existing file gets a copy of the contents. The handle stays on the unnamed file, which its close deletes.

**Fix.** Writes, truncations and hole punches then fail with EACCES, and the message says to open the path. The handle is not moved to the other inode, because other threads may have calls in progress on it.

**Test.** `CApi.UnnamedFileRefusesChangesAfterItsCopyWasStored`, which failed before.
