# Telling an old sole voter from a current one

**Problem.** A group grew from one voter to three. The first node's disk from before that elected itself, and its `kRemoved` erased both current replicas.
A sole voter is also the right result of a shrink and of an override, so its messages cannot simply be refused.

| Option | Verdict |
| --- | --- |
| A nonzero history id for every cluster | Not enough, by the code: the old disk has the same id as the current replicas. A cluster that was restored onto one node has such an id already |
| A new history at each growth | A follower deletes its replica when the history changes, also in release 0.5.0. Groups that have grown already stay unprotected |
| The position of the entry that made it a sole voter | Compaction forgets it. A new field may be stored only after `upgrade finalize` |
| **The epoch of the configuration** | Chosen. Every stored configuration has it, and `Message::configurations` can carry it to old and new programs |
| Setting a removed replica aside | Not built. No command could bring it back, and each move of a replica would keep its space. The old disk's side is now the only one that is deleted, and only once the group has a leader |

The epoch needed one change. A sole voter that added learners took the epoch of the current map, so an old disk caught up with the current replicas.
Such steps now keep the epoch. For disks of 0.5.0, a configuration with learners ranks below one without at the same epoch.

That left the old disk that starts first: it served old contents until another node ran. Nothing on that disk shows the growth, but the setting `meta` does.
So a restarted sole voter waits for a majority of the configured nodes. At first only a group that had never grown did, which [lost data](bugs/old-sole-voter-reused-grant-ids.md).

**Cost.** A single node whose `meta` lists nodes that do not run yet waits for them after a restart.

**What stays.** If `meta` on the first node was not extended, it serves until another member reaches it.
Its root group meanwhile refuses the other nodes, which exit and must be started again. Delaying that exit by 1 s made it worse: in 8 of 10 simulated seeds the cluster did not
become ready, and in the one examined they exited between the deletion of an old replica and its snapshot.
A program of 0.5.0 on the old disk sends no configuration, and is obeyed as before.

`specs/restart.pml` with `GROWTH` has 3.2 million states. It assumes that the old disk is recognized, and checks that the group may count it as one with an empty log.
