# A restore finished deletions whose blobs a newer backup needed

Found by a model that did not write the code.

- **Symptom.** Backup A had pending deletions. An override brought those files back, and backup B had them. After restoring A and then B, all 20 were lost.
- **Cause.** The retention of newer blobs applied to garbage collection and to replaced mirrors, but not to the deletions that the backup had under way.
- **Fix.** Before its replay, a shard hands its queued and parked deletions to garbage collection. It marks the partly deleted files, the unlinked open files and
  those of prepared unlinks, so that their blobs take the same path.
- **Rejected.** Retaining the blobs of users' deletions too: a full cluster could then free no space for 24 hours after an override.
- **Tests.** `DiscardedHistory.Restored*`. Parked deletions, partly deleted files and prepared unlinks have no test of their own.
- **Cost.** Those blobs keep their space until the retention ends. One new field in the inode.
