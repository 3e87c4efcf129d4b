# H4: one failed sync of the MANIFEST destroyed a store

Found by a model that did not write the code.

- **Symptom.** After one EIO from `fdatasync`, the store did not open again: its MANIFEST named a missing table.
- **Cause.** In RocksDB 7.8.3, `ExternalSstFileIngestionJob::Cleanup` deletes the new table after any failure. Compactions are safe, because a MANIFEST
  error disables their deletions, but this function calls the file system directly.
- **Fix.** The store's file system ignores deletions of tables by a thread that is ingesting. The next opening removes the table if nothing names it.
- **Why tests missed it.** They injected errors into `Append`, after which the record is not in the file, and never into `Sync`.
- **Test.** `StoreDamageTest.SyncErrorsFailTheFlushAndKeepTheStore`, for each sync of a flush.
- **Cost.** None without a failure.
