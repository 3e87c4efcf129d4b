# Compaction dropped a damaged blob, and a transient error lasted until the next scrub

Found by a model-run test.

**Symptom.** Compaction erased a blob with one corrupt block, although its other blocks could be the only copy. A blob that had a
transient read error stayed missing until the next scrub.

**Cause.** The compactor took corruption for a deletion. Clients do not read a blob that is listed as missing, so nothing read it again.

**Fix.** A damaged blob keeps its segment until its shard deletes it. The target reads its damaged blobs again, at intervals of 5 s to
10 minutes.

**Test.** `Space.CompactionKeepsCorruptAndUnreadableBlobsUntilTheirDeletion`, which replaces a test that required the drop, and
`DamageRetry.BlobRecoversFromATransientErrorWithoutAScrub`.

**Cost.** The garbage in such a segment is not reclaimed until the blob is repaired or its file is deleted.
