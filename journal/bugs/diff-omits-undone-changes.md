# `backup diff` omitted what a restore of an older state undid

Found by a model that did not write the code.

- **Symptom.** After restoring backup A, `backup diff` of the newer B printed nothing and exited with 0, although files differed from B. An override did the same.
- **Cause.** A rollback logs no changes, and the log did not say how far back it went.
- **Fix.** The first page after a restore or an override has the position of the restored state. The diff prints what it found and fails while the shard's state
  does not descend from its backup. The error says to compare with a new backup, which gives the exact list.
- **Why an error.** The log cannot give that list. A file that was deleted between A and B, and that the restore brought back, has a name in neither B nor the
  log's record of its deletion.
- **Tests.** `DiscardedHistory.DiffFails*`.
- **Cost.** The diff also fails if only layouts changed between the two states. It cannot detect the rollbacks that earlier releases made.
