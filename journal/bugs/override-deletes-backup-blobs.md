# An override deleted the blobs of a first backup that it discarded

Found by a model that did not write the code, in the fix of I1.

- **Symptom.** The surviving replica predated the cluster's first backup. A restore 30 s after the override had lost all of that backup's files.
- **Cause.** The retention of newer blobs was part of the change log's state, which such a survivor does not have.
- **Fix.** Every override starts the retention. A shard without a log stores the state with `is_disabled`. Enabling the log was rejected: it would give a
  cluster without backups the log's costs.
- **Test.** `Incarnations.OverrideKeepsTheBlobsOfAFirstBackupThatItDiscards`.
- **Cost.** The blobs of the discarded history keep their space for 24 hours after any override.
