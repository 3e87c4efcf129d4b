# Outages under the restart rule

## Problem

Four simulation seeds failed, and were thought to be one known limit. 49540 and 85960 reproduce on 2142576 with the source change of 5422e67
reverted; 57301 and 61633 on the programs that first showed them. They had four causes.

| Seed | Cause | Fix |
| --- | --- | --- |
| 85960 | Write errors alone made a log count as damaged. Replay removed an empty last segment, the sync of the directory failed, and the next run reused an earlier number. A power loss brought the removed segment back, behind one whose first batch was torn | Replay always syncs the directory before a segment is started |
| 49540 | The voters went from {A, B, C} to {D, B, C} while C was down. B came back with an old disk, and C restarted. Neither log knew D, so both waited for A, which had deleted its replica. They ignored the pre-votes of D | A recovering replica also sends handshakes to whoever sent it a request. The proof already used the configuration of the best log |
| 57301 | A damaged store and a full restart (journal 200) | Below |
| 61633 | The harness. A server with both superblock copies damaged was restarted at the instant that the faults ended. The root group still had it as up, so the readiness check passed before it exited, and nobody replaced its disk | The harness waits 200 ms before that check |

## A damaged disk and a full restart

| Option | Verdict |
| --- | --- |
| A damaged or empty replica answers handshakes as an empty one | Safe with one bad disk, and `restart.pml` covers it. But with a second, old disk it loses acknowledged writes silently, where the group now waits. Rejected |
| It answers with the last position of its intact log (journal 200's idea) | Not live. After a power loss under load its log is often the longest, so nobody reaches the vote floor |
| It keeps its log and stays a Raft member without a state machine | Chosen. It can win the election, replicate its tail and hand over. It only omits steps of the model, which is unchanged |

Only the store knew the configuration at the start of the log, so checkpoints now carry it. The log is never discarded, so no moment of the rebuild is
vulnerable. A replica without a store acknowledges no entries. If it did, a leader whose other follower also needs a snapshot would commit a digest point that
nobody can confirm.

A damaged log or an empty disk plus a second restart still needs an override with three replicas. The survivors cannot tell "A lost its log" from "A lost its
log, and B is an old copy that lacks an entry which only A and B had".

The harness is stricter: any node may now restart during `meta-read-errors`, and during half of `meta-bit-rot`.

It found one more wait, in 1 of 1,500 seeds of that fault. A restarted leader knew an older commit index than the start of the damaged replica's log, so its snapshot was
refused. It committed nothing new, apparently because its other follower was still recovering. The replica's replies now carry its last committed position, which the leader
adopts. The larger reply changes that seed's schedule, so the evidence is a test of that sequence in `raft_test`, which fails without the fix.
