# A voter without a replica

**Problem.** A disk from before its node became a voter has no replica. If it says so, four logs of five suffice. But a node whose replica has moved away has none either, and its successor may hold the only current log.
The map tells the two apart, and the root group has no map before it has a leader.

| Option | Verdict |
| --- | --- |
| Always answer that the log is lost | A removal would count as a fault. Two old disks and two lagging voters could then lose changes |
| Answer if the witnesses find the disk old | The sequence rises once another group of the thread has recovered, so a second restart loses the evidence |
| A tombstone at each deletion | Its absence proves nothing after 0.5.0, or after the rebuild of a store |
| **A record that the disk has had no replica since an epoch** | Chosen. The deletion of a replica erases it in the same write, and a missing record means silence |

A handshake now carries the sender's configurations, in a field that the replies already used. The node answers if the committed one is later than its record. It is then a voter whose disk
never had that configuration, which is an old or an empty disk.

`specs/restart.pml` with `MISSING_REPLICA` has 1.1 million states. It checks that such a node may be omitted beside one more old disk, and that no other may. It does not model the change of members.
