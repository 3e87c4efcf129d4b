# Which targets can vouch for a sole voter's disk

**Problem.** By [journal 816](816-progress-on-the-targets.md), one answer sufficed. A server that had been down since the copy gave it, so the old disk served.

**Rule.** A shard needs the answers of most servers, or of one target that has received the group's progress since its own start. Only a disk that has passed this check reports progress.

| Option | Verdict |
| --- | --- |
| A growth waits until all targets have stored its learners | Written, and removed before it ran. With a server down, the group stays on one disk, so the same faults lose the changes instead of hiding them. After `ridge server fail`, that server vouches for the old disk as before |
| Answers from all servers | Exact, but one dead server of a hundred would stop the cluster after each power cut |
| Answers from most servers | With two servers, one outage and one restart would stop the cluster |
| **Most servers, or one that kept running** | Chosen. A restart of the metadata node alone needs one server, as before |
| Not counting servers after their failure delay | The old disk would serve 10 minutes later |
| The target's uptime instead of a report | A target that starts beside the waiting old disk would vouch for it after the next restart |

**Cost.** After a power cut, the shards of a sole node wait while half of the servers or more are down, until `ridge server fail`. A sole voter also reports at each change of the map.

## What stays, and why

A check can only compare the disk with what the answering targets have stored. In each case below, they have the same bytes as after an ordinary power cut at the time of the copy.

| Case | Only possible remedy |
| --- | --- |
| The copy is from the last 2 s | Each commit waits for a synced write on a target. That is a second replica, which the operator has not configured, and no name could change while the storage servers are down |
| Most servers have been down since the copy, or one has been unreachable, and only those answer | The group stops when it reaches only a minority of the servers, or it needs all of them after each restart |
| The copy and the later changes precede `upgrade finalize` | The targets store a field that 0.5.0 must be able to read. Its disk sequence could carry the progress under invented thread numbers, but [a field keeps its meaning](../docs/formats/versions.md#changing-a-format), and the changes under 0.5.0 would stay unrecorded |

Unless the group has grown, a check would not save the changes, because no other disk has them. It only reports the loss earlier. If the group has grown, `meta` closes all three cases.
