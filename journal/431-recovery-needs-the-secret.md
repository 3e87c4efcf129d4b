# Recovery needs the cluster secret

**Problem.** A revoked admin key could override a node that had missed the revocation, and a restored root group accepted it until a storage
server had started. Asking all other nodes before an override only narrowed the first case.

**Decision.** `OverrideReplicaRequest` needs the server role, and the queries between nodes are deleted. After a restore or an override,
the root group answers other roles with kBusy while `replaying_shard_ids` is not empty, and its nodes export no backup. A shard leaves that list
only after the root group has made each target repeat its revocations.

A flag for each target was not built: the list already waits for the same targets, and needs no new stored field. The collection moved from the shards'
replay to the root group, because an override of the root group alone has no replay and loses revocations too.

**Cost.** After such an override, a dead storage server now blocks new connections until `server fail --config node.toml`. That changed
`RootOverrideReusesNoTargetId`. The time of the collection was not measured.
