# The targets expose a sole voter's old disk

**Problem.** Two bugs had one cause: a sole voter continued the history of its disk although a later one existed. After a growth it served old contents and had newer blobs deleted.
Without a growth it used layout versions, grant ids and sequence numbers again, so a restore could not order the two histories.

**Rule.** A sole voter continues its history only if no target knows a later point of it. Otherwise it waits for the later voters or, if there were none, starts an incarnation.

| Option | Verdict |
| --- | --- |
| The disk sequence of the witnesses, for every cluster | Rejected by the code. It counts a full disk as old, which costs five replicas only time but would give a sole voter an override. It does not show whether other voters exist |
| The map epoch | Shard entries do not raise it |
| A list of witnesses in the data directory | A disk of 0.5.0 has none. The root group's store has the targets in every version, so the check runs after the election and before the service |
| Holding the root group until a target answers | Deadlock: targets at new addresses, and `ridge server fail`, need it. Only the shards wait |
| A majority of the targets | With two servers, one outage and one restart would stop the cluster. One answer suffices, and the late ones still end the term. A target that knows the growth refuses deletions by itself, so none can slip in before its answer |
| `force_sole_voter` for an old disk without other voters | If the verdict is wrong, its new history erases the current replicas. A new incarnation in the same history still yields to a later configuration |
| Stopping such a disk until an operator overrides it | No replica exists to catch up from, and an old disk of a sole node has always started. It logs the loss, and keeps the newer blobs |
| The highest progress always wins on a target | After a restore under a clock that is behind, the new cluster would count as old for good. The term that starts an incarnation replaces the record |

The replay keeps a fix of its own, for a copy from the last 2 s and for format version 5: after a rollback, the order of the pages decides instead of the layout version.

**Cost.** The shards of a sole voter wait for one target after a restart, and for up to 2 s if another is silent. The root group waits those 2 s too.
While a sole voter commits, each of up to nine targets writes one small file a second. A group whose voters have ever changed sends one request to each target in each term.

**What stays.** If every target that answers has been down since the copy was made, the disk serves until another answers. Closing that needs a growth that waits for all targets.
`cluster_simulation` has no workload or planted bug for this. The simulated tests are `OldSoleVoter.*` and `SoleMetadataNode.*`.
