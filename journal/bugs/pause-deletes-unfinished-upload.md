# A pause deleted an unfinished upload

Found by a model-run check of the released programs.

**Symptom.** A client was silent for 45 s during a large put or a transaction, which then failed.

**Cause.** The expiry of a session kept its unlinked files for 24 h, but not those that never had a name.

**Fix.** It keeps both. A paused client looks like a killed one, whose retry needs the quota and the space of its first attempt. So the upload's bytes leave the quotas at the expiry,
and are checked again when it gets its name. A survey for full targets lists such uploads before the trash.

**Rejected.** A longer timeout: it only moves the limit, and blocks a killed job's quota for that long.

**Test.** `WholeFile.UnnamedFileOutlastsAPause`, `UnnamedFileOfAnExpiredSessionNeedsItsQuotaOnlyAtItsLink`, and `TrashSpace.WritersGetTheSpaceOfAnExpiredUploadBeforeThatOfTheTrash`.

**Cost.** A killed upload shows as used space for 24 h, also to `fallocate`, and is resynced and repaired meanwhile. A paused one still fails if the cluster fills during the pause.

**Open.** A model-run check found two effects of that cost. Their tests in `test_killed_upload.py` are expected to fail.
`fallocate` gives ENOSPC for space that a write would free. Adding the uploads to a survey's `stored_bytes` is no fix: the trash limit uses that sum, and would purge removed files early. It needs a separate field.
With too few servers up, the upload alone fails `resync wait` and `repair wait`. They read the queues' counters, which do not distinguish such files, and a paused upload still needs its repair.
