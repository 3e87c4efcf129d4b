# Failed checks outside requests

**Problem.** After [journal 700](700-failed-checks-on-a-leader.md), a failed check still aborted the node in background work and in the root group, and the next leader repeated it.

| Option | Verdict |
| --- | --- |
| An error result for each of the assertions | Rejected by the code. The layout rules are pure functions with hundreds of callers, and the next assertion would abort again |
| Only a validation when a record is loaded | Kept for the cheap checks, because it needs no election. The full invariants need the map and all chunks of the file |
| Only the end of the term | Each term repeats the work, so the shard never serves for long |
| **The end of the term, and a quarantine of the file** | Chosen |

Journal 700 assumed that an exception would have to pass through `Task`. It need not: the failed task hands it to a handler and never resumes its caller,
and the end of the term cancels that caller like any other. So `co_await` has no new check. The scope that made assertions throw is gone; they throw in the domain of any replica.

A background transaction that unwinds blames the file that it read last. A request does not, because a caller could then stop the repair of a healthy file with an oversized request.
The set is in the replica's memory. A stored one would need a format, and a command to release a file after the bug that damaged it is fixed. So each node pays one election for a file that passes the cheap checks.

The list of monitors was thread-local, so a check on a standby thread found no monitor and aborted. It is now global.

**What stays.** A check that fails in each term and belongs to no file, such as an undecodable record of the root group, keeps that group unavailable. The node runs.
A request that fails a check in the root group gets no error of its own, and its client repeats it until its timeout.

**Cost.** A walk of the mirrors and of the first chunk's copies for each load of a file. Not measured.
