# A restore lost unchanged files on servers that were removed at the backup and enabled since

Found by a model that did not write the code.

- **Symptom.** After blobs had moved to three such servers, a restore lost 60 of 60 files. With `server fail` instead, no shard served until those servers restarted.
- **Cause.** The restore kept the backup's `is_declared_lost` of removed targets, and `is_held_failed`, although `server enable` undoes both. The replay skipped their pages.
- **Fix.** A restore clears both. The log's `evacuated_target_ids` excuse a target that stayed removed, and it is declared lost again after the last replay.
- **Tests.** `RepeatedRestore.ReadsServersThatWereRemovedAtTheBackup` and `ReadsServersThatWereFailedAtTheBackup`, which fail without it, and `DoesNotWaitForAServerThatStayedRemoved`.
- **Cost.** A failed or removed server that still runs rejoins after a restore. If the log has a gap, or does not list a removed server as evacuated, the restore needs `server fail` for it.
