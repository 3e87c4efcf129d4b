# M9: a restore undid later key revocations

Found by a review of the journal and the code.

- **Symptom.** A key that was revoked after the backup worked again.
- **Cause.** Only the root group stored revocations.
- **Fix.** Each target stores them too. Whenever a reconcile sequence changes, its server revokes those that the root group lacks. A restored shard makes every server do that before it serves.
- **Test.** `test_revocation_survives_restore` and `RestoreTest.RevocationAfterTheBackupSurvivesTheRestore`.
- **Cost.** `key revoke` waits for one durable write on each target, for up to 5 s.
- **Limit.** The root group cannot wait for the storage servers, because the operator needs it to declare them lost. It accepts the key until one has connected
  (`test_restored_root_group_refuses_revoked_key_without_storage`).
  No fix is possible with admin keys alone: the restored nodes have the same disks and messages as if the key had never been revoked. Holding back all requests but
  `server fail` would gain nothing, because the revoked key could end the wait with that command.
