# An override stopped the change log of a first backup that it discarded

Found by a model that did not write the code.

- **Symptom.** The surviving replica predated the cluster's first backup. A later restore of that backup lost the files whose blobs had moved since the
  override, and `backup diff` succeeded without naming a new file.
- **Cause.** Such a survivor has no state of the log, so it logged nothing. The last page of the discarded history was sealed, which the diff took as proof.
- **Fix.** Before it serves, an overridden shard without a log lists the targets' pages. If there is one, it replays and continues the log. While it
  finds none, it waits for every target that is not declared lost. If one that it waited for is then declared lost, the log starts. Otherwise it stays disabled.
- **Failed attempt.** The first fix did not wait, to keep clusters without backups available. If only unread targets held the pages, the shard kept layouts whose
  blobs were deleted, and left their successors to garbage collection.
- **Rejected.** A later replay, once the targets return: the shard has then raised the layout versions past those of the log. Waiting only for a quorum: a page can have one copy.
- **Tests.** `Incarnations.OverrideContinuesTheChangeLogOfAFirstBackup`, `OverrideContinuesTheChangeLogWhileAllTargetsAreDown`,
  `OverrideReplaysAFirstChangeLogWhoseTargetsReturnLater`.
- **Cost.** Also without backups, an override needs every storage server up or declared lost. In the second case the cluster gets the log's costs.
