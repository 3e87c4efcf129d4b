# Audit log

## Problem

Nothing recorded who deleted a mirror or failed a server. The log must not slow one command that splits 40,000 files.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A text file on each metadata node | Not atomic with the change, scattered by failovers, and lost with a disk |
| One log in the root group | A cross-group write for each split, through a single thread |
| One key for each record in the deciding shard | Atomic, but one more store write for each file, and one more erase later |
| One key for each Raft entry in the deciding shard, merged by the reader | Chosen |

A record is appended where the shard stores a request's result. That point is reached exactly once for each request, for
successes and for every kind of refusal, including those from the planner and from the check of the directories above the
file. A record that was written in each handler's body would have missed those two. The pending description is found by the
address of the request's header, not by session and sequence number, which a client chooses and could send twice with different requests.

With one ring for a group, a user could erase the operators' history by sending refused commands. So user keys have their own ring.

## Cost

`ridge mirror split --mirror-id 2 -r` on 40,000 files of 1,000 bytes, with 3 metadata nodes and 4 storage servers on one
32-core host, alternating with a build that records no mirror commands. Other work kept the load average near 280, so the wall times
are mostly noise.

| Build | Wall time (s) | CPU time of all metadata nodes (s) |
| --- | --- | --- |
| Without records | 1.55, 1.43, 2.66 | 3.32, 3.18, 3.46 |
| With records | 1.41, 1.46, 2.38 | 3.58, 3.90, 3.45 |

The means differ by 8 µs of CPU for each split over three replicas, or 10%, which is within the spread of the runs.
`ridge audit --json` listed the 40,001 records in 0.49 to 0.57 s.
