# Deleted blobs caused ENOSPC after a restart

Found by a model-run test.

**Symptom.** Writes failed with ENOSPC just after a restart of the storage servers, although most files had been deleted.

**Cause.** A deletion is not durable on a target. A restarted target counts such blobs as live until its first full pass of garbage
collection, and reported that it was full meanwhile.

**Fix.** A put that does not fit starts the pending pass at once, and gets `kBusy` until the shards have answered, for at most 30 s.

**Test.** `FullCluster.DeletedBlobsTakeNoSpaceAfterARestart`.

**Cost.** A true ENOSPC comes later while a pass is pending.
