# An override stopped the change log of a first backup that it discarded

Found by a model that did not write the code.

- **Symptom.** The surviving replica predated the cluster's first backup. A later restore of that backup lost the files whose blobs had moved since the
  override, and `backup diff` succeeded without naming a new file.
- **Cause.** Such a survivor has no state of the log, so it logged nothing. The last page of the discarded history was sealed, which the diff took as proof.
- **Fix.** Before it serves, an overridden shard without a log lists the targets' pages. If there is one, it replays and continues the log. If it finds none but
  cannot read every target, it starts the log without waiting. Otherwise the log stays disabled.
- **Rejected.** Waiting for the unread targets: a cluster without backups would stay unavailable for a log that does not exist.
- **Tests.** `Incarnations.OverrideContinuesTheChangeLogOfAFirstBackup`, `Incarnations.OverrideContinuesTheChangeLogWhileAllTargetsAreDown`.
- **Cost.** A cluster without backups gets the log's costs if a target is down during an override.
- **Limit.** If only unread targets hold the pages, the layout changes of the discarded history are not replayed.
