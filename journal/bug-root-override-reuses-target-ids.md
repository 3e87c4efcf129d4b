# An override of the root group reused target ids

Found by a model that did not write the code. Open.

- **Symptom.** The root's survivor predated two storage servers, which were down after the override. Two empty disks got their target ids, which intact shards
  still referenced. The intact disks were refused from then on, and their files were lost.
- **Cause.** Empty disks wait for the shards' target counts only after a restore, and only a shard that replays a change log reports its count.
- **Test.** `known_issue_root_override_reuses_target_ids`.
