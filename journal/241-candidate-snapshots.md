# A restorable version for a file that is always being written

## Problem

W5. A file kept its last protected contents until the whole file was synchronized. A file that is saved more often than
one resync takes never is. `lost restore` then discarded 150 s of saves, or refused a file that had never been idle.

Resync does protect each chunk, but each at another generation. A restore must return one generation of the whole file.

## Options

| Option | Verdict |
| --- | --- |
| Restore each chunk to its own last protected generation | Rejected. It returns a file that never existed. |
| Hold the writers until resync catches up, as `mirror convert` does | Rejected. A writer that outruns resync would wait for the whole backlog, every few seconds. |
| Keep every generation until a later one is protected | Rejected. It has no bound. |
| One candidate snapshot beside the retained one | Chosen. |

The first write that overtakes a resync pass makes the present generation the candidate. Each chunk that changes later keeps
its copies, as for the retained snapshot. A resync result applies to both versions of a chunk, so the candidate usually costs no
further blob. A counter in the inode has the candidate's unprotected chunks, and at zero the candidate becomes the retained snapshot.
Chunks learn of that when they are next loaded, so the step is one small transaction for a file of any size.

Starting the candidate at the beginning of each pass was the first idea. It would add a transaction for every file of a burst.
Starting it in the overtaking write costs nothing for a file that is written once.

The candidate is dropped when the mirrors change, when resync is paused, and when one of its chunks cannot be resynced. A file
that was opened with `O_TRUNC` gets none before its close, because half of a new checkpoint must not replace the whole old one.

## Measured

In the simulator, a writer saves three chunks without a pause for 12 s, and then its server is destroyed.

| Version | Rollback |
| --- | --- |
| 22a004f | No version to restore (by W5's reproduction) |
| Candidate versions resynced at the start of the next pass | 5.6 s |
| Also at the end of the pass that was overtaken | Under 4 s |

The chunks have gaps, so resync defers them for 3 s. The wrong guess was that a chunk's resync snapshot always equals the candidate.
A write can land between the start of a pass and that snapshot, and the candidate then waited for a second deferral.

The layout model test found that the generation between the truncation and the write of one commit could become a candidate.
