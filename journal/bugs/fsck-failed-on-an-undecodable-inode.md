# `ridge fsck` failed on an inode that does not decode

- **Found by** a model-run test of [journal 815](../815-quarantined-files.md) in the simulator.
- **Symptom.** The whole check ended with the error "run 'ridge fsck'", and reported no finding of any shard.
- **Cause.** The check of the file's name passed on the error of the quarantined inode.
- **Fix.** It skips that name. The check of the inode's shard reports the quarantine.
- **Test.** `InconsistentMetadata.CheckReportsAnInodeThatDoesNotDecode`.
- **Still open.** Such a file cannot be removed: `known_issue_undecodable_inode_stays`.
