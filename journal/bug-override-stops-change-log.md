# An override stopped the change log of a first backup that it discarded

Found by a model that did not write the code. Open.

- **Symptom.** The surviving replica predated the cluster's first backup. A later restore of that backup lost the files whose blobs had moved since the
  override, and `backup diff` succeeded without naming a new file.
- **Cause.** Such a survivor has no state of the log, so it logged nothing. The last page of the discarded history was sealed, which the diff took as proof.
- **Test.** `known_issue_override_stops_change_log`.
