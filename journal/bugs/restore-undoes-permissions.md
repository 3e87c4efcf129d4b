# A restore undid changes of permissions

Found by a model-run check.

**Symptom.** A file that was made private after the backup was public again after the restore.

**Cause.** The replay of the change log applied only layouts.

**Fix.** It also restricts each inode to its last logged permissions ([771](../771-permissions-after-a-restore.md)).

**Cost.** One inode read for each logged change, and memory for each inode with other permissions. Not measured.

**Test.** `test_restore_grants_no_access_that_was_revoked_or_added_later`, `PermissionRestore.RestrictsAllPartitionsOfADirectory`.
