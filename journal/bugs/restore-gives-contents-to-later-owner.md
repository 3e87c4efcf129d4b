# A restore gave private contents to a later owner

Found by a model-run check.

**Symptom.** A private directory was emptied and given to a user after the backup. After the restore, that user read the removed files.

**Cause.** The replay of permissions narrowed the mode but applied the last owner, who can change the mode.

**Fix.** Root gets a directory or a changed file that not everyone could read ([771](../771-permissions-after-a-restore.md)).

**Cost.** The log does not tell whether a directory's entries have changed, so the operator repeats each `chown` of a private directory.

**Test.** `PermissionRestore.LaterOwnerGetsNoRemovedPrivateContents`.
