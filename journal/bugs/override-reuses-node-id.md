# An override reused metadata node ids and quota table versions

A model that did not write the code found the node ids. The quota versions came from reading the other counters.

- **Symptom.** The root's survivor predated a disk replacement. That node was refused at its next start, although it was a shard's only survivor, or an empty node
  got its id. After an override of shard 1, `quota set` succeeded, but other shards kept the discarded limit.
- **Cause.** Both counters continued from the survivor's value.
- **Fix.** Node ids are no longer dense: a new one is at least the root group's incarnation, which is a time in seconds. After an override the root group accepts
  an id that it lacks, and running nodes register again. An override of shard 1 skips quota table versions.
- **Rejected.** Making empty nodes wait for every shard, as empty targets do. The groups would keep one voter for as long as any shard has no leader.
- **Other counters, by reading.** Transaction ids contain the term, session incarnations the time, and revocations a map epoch. Key ids are random.
  Whether a repeated server id, domain id or audit log position does harm was not tested.
- **Tests.** `DiscardedHistory.RootOverrideReusesNoNodeId`, `NodeWithADiscardedRegistrationRestartsAfterAnEmptyNodeJoins` and `OverrideReusesNoQuotaTableVersion`.
- **Cost.** Node ids have ten digits after a restore or an override. An override of shard 1 makes every shard resolve its quota trees again.
