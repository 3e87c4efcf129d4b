# A sole voter continued the history of an old disk

- **Found by** model-run checks of [journal 750](../750-old-sole-voter.md) and of the restore.
- **Symptom.** A disk from before the growth served old contents if its `meta` had no other node, and newer files lost their blobs. After a sole node's old disk, a restore lost a file whose layout both histories had changed.
- **Cause.** Nothing outside the disk recorded how far its groups had come. The replay skipped the later history's changes, because their layout versions were lower.
- **Fix.** See [journal 816](../816-progress-on-the-targets.md), also for the cost.
- **Tests.** `test_disk_from_before_the_growth_with_its_old_configuration`, `test_overwrite_on_a_disk_from_before_the_growth`, `test_restore_of_a_file_that_two_histories_have_changed`,
  `OldSoleVoter.Keeps*`, `SoleMetadataNode.OldDiskKeepsTheBlobsOfALaterBackup`.
