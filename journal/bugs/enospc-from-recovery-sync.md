# ENOSPC from a sync kept a disk closed

Found by a model-run check of 0.5.0 on real processes.

- **Symptom.** A disk whose syncs failed with ENOSPC could not be opened, so its blobs were unreadable.
- **Cause.** The recovery went on only after a write failure, and a lack of space is none.
- **Fix.** During a recovery each failed sync is a write failure: the target serves reads, and opens again after a successful test write. Ignoring the error was rejected, because a retried put or a compaction would rely on a batch that is not durable.
- **Test.** `test_disk_serves_after_an_error_during_its_recovery`, for a segment and for the directory.
- **Cost.** Such a target takes no writes until it is opened again.
