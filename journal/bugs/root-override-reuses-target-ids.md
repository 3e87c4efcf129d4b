# An override of the root group reused target ids

Found by a model that did not write the code.

- **Symptom.** The root's survivor predated two storage servers, which were down after the override. Two empty disks got their target ids, which intact shards
  still referenced. The intact disks were refused from then on, and their files were lost.
- **Cause.** Empty disks wait for the shards' target counts only after a restore, and only a shard that replays a change log reports its count.
- **Fix.** Every new incarnation of the root group waits for all shards' target counts before it assigns a target id. Each shard leader reports its count
  when it sees the new map. The missing ids are reserved, as after a restore.
- **Test.** `Incarnations.RootOverrideReusesNoTargetId`.
- **Cost.** After an override of the root group, an empty disk joins only once every shard has a leader. In a cluster that was ever restored or overridden, a
  shard sends one more request to the root group in each term and after each change of its map entry.
- **The same mistake elsewhere.** [Metadata node ids](override-reuses-node-id.md).
