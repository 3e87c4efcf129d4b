# A client that lost its lock could still write

## Problem

A session that is silent for 30 s loses its locks, and its next request resumes it. A paused SQLite or HDF5 writer
then committed over the next owner's bytes.

| Option | Outcome |
| --- | --- |
| The client measures its own silence | Rejected. It can be paused between the check and the commit. |
| The shard stores each lost lock until the client acknowledges it | Rejected. Most such clients are dead, so the records need their own collection. |
| A commit says "I hold a lock", and the shard checks its lock list | Rejected. A commit that races with a regular unlock would fail, and a new lock would hide the loss. |
| Number each activation of a session, and send the number of the lock with each mutation | Chosen. One comparison in `Shard::execute_mutation` covers commits, truncation, hole punching and further locks. |

These options were compared by reasoning. The number is in the session's record, so failover does not change it.

An unlock is never refused, or a lock from the new incarnation could stay forever; the client compares the reply's
number and reports the loss. The fence ends with the client's last handle of the file. The kernel sends RELEASE after
`close` returns, so an open first waits for the lock releases of its file.

## Limits

As in NFSv4, only the locked file is fenced. A resumed program can still change or unlink other files that the lock
guarded by convention, such as SQLite's journal. Unlike in NFSv4, reads are not refused: a reader learns of the loss
when it unlocks.
