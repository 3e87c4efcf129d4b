# A directory's owner restored another user's open file, and read the later writes

Found by a model-run check, on real processes.

- **Symptom.** Root opened a 0644 file in a user's directory and unlinked it. The user restored it before the first write.
- **Cause.** The restore only compared the change time, which shows past writes.
- **Fix.** Only root and the owner restore a file that may be open. The shard learns of a close late, and counts the end of a lease as an open, so it answers `kBusy` for a third of the session timeout after the removal, and the client retries.
- **Cost.** Such a restore of a recently removed file waits for the report of its close. A reader also blocks it, and so does an expired session while it retains its opens.
- **Test.** `TrashPermissions.OnlyTheOwnerRestoresAnOpenFile`.
