# A restore skipped layout changes after a sole node's old disk

- **Found by** a model-run check of 0.5.0.
- **Symptom.** A sole node went back to a disk from before a backup and moved blobs. A restore of that backup then had files with deleted blobs.
- **Cause.** The replay took the first batch with each sequence number, and the later history used those numbers again.
- **Fix.** A page that starts below its predecessor restarts the replay there. Layout changes apply only to the contents that they name, so replaying both histories is safe. It does not help a file whose layout both histories changed.
- **Tests.** `SoleMetadataNode.RestoreFollowsTheLayoutsOfADiskFromBeforeTheBackup`.
- **Cost.** A restore may examine a few batches from before the backup.
