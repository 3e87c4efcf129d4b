# A grown cluster never served again after a restart of all metadata nodes

Seen on separate machines, and reproduced with 15 processes.

**Symptom.** Five metadata nodes were formatted, and ten joined. Balancing moved all root replicas to nodes outside the `meta` list. After a restart of all 15,
every group had a leader, but each node logged "found no leader of the root group; ...: running, but not the leader" indefinitely. Running mounts found no shard leader,
because a shard's service waits for its node's map.

**Cause.** A node without a root replica answered `FindLeader` from its cached map, and after a restart it could get a map only from the root group. So the listed nodes
named no candidate. `ridge local up --meta N` adds new nodes to the list, which hid the bug from the tests that grow a cluster.

**Fix.** No stored record changed.

- The root group's leader already probes every thread of every node each second, from its stored map. The probe now carries the leader's address, and the thread
  returns it as one more candidate. A stale address costs one query, and the next probe replaces it.
- No probe reaches a node whose address has changed. So a starting thread also asks the voters of its stored groups, and thread 0 asks the node's other threads.
- A search had at most 64 candidates, so the nodes of a large map could exclude the configured addresses and those in replies. The configured ones now precede the
  map's, and replies have 64 entries of their own. This was found by reading, and has no test.
- `metadata replicas`, `metadata override` and the guard of `backup restore` followed only the voters of the listed nodes' groups, and missed a group that shared no node with them.
  They now also ask the listed nodes for each group's candidates.

| Rejected option | Why |
| --- | --- |
| Return only the voters of stored groups | A node may have no replica, or the groups may have disjoint members: 8 of 80 simulated runs leave the listed node without a replica |
| Store the node addresses on each node | A new record, which can be stale or missing just after a join |
| Keep a root replica on a listed node | The root group does not know the lists of clients, and the node may die |

**Not affected.** Witnesses are called at the addresses in `disk-sequence`, without a map. A search for a shard's leader asks every node of the map after 2 s.

**Limits.** A removed node gets no probes. While the root group has had no leader since a full restart, nothing sends probes, so the recovery commands see only groups that are connected to
the listed nodes by common members. The first version of the simulation also changed an address during the power cut with three replicas, and 11 of 40 seeds failed: the moved node is a
silent voter, for which the restart rule makes a group of three wait. The check now changes the address only with five.

**Request rate.** During the outage each of 2,000 mounts sent about 28 `FindLeader` requests a second. By the code, a process has one search for each shard, which polls each candidate
with a backoff of up to 250 ms and ends with its last caller. Neither the rate nor the memory grows with time or with the number of callers, so this is unchanged.
A new command gives up after `connect_timeout`, 10 s.

**Tests.** Both cases of `tests/integration/test_discovery.py` failed before: one after the restart, the other in `metadata replicas`. `scripts/simulate --discovery` finds the planted
bugs `probe-omits-root-leader` and `restart-ignores-stored-voters`.
