# The shard confirms saves

**Problem.** Models that did not write the code showed four ways in which a call confirmed bytes that were lost or unprotected. In each, the client decided
from its own records and its own cluster map.

| Fault | Cause |
| --- | --- |
| `cp` replaced a good file with a lost one, after a server returned with an old disk during the upload | The put checked the state of each target, not whether it had restarted. The shard noticed such a blob, but only scheduled a pass for 10 s later |
| An immediate `fsync` returned unprotected after a fold | The client checked the targets that it had written to |
| The same, in the 6 s after a server paused | The map still showed it as up |
| `fsync` succeeded for lost bytes after a child's `close` | Every sync erased the handle's record |

Reading the code showed a fifth: bytes that were committed with a deferred create were never recorded.

## Before the commit

A blob is *late* if its grant was opened before the shard adopted its target's `reconcile_sequence`.

| Option | Result |
| --- | --- |
| Refuse each late blob | Not built. One ordinary restart would repeat a 32 GiB put, and a rolling restart would fail it |
| Put the target's incarnation in the receipt | Not built. It refuses the same intact blobs, and resync results have no receipts |
| Ask the target for each late blob, and accept the answer in the transaction only if `reconcile_sequence` is unchanged | Chosen: `LateBlobChecker`. The commit gets kBusy meanwhile |

Commits, creates and resync results use it. A writer's later copies are left to resync if they are late. So no late blob is committed unconfirmed, and the delayed passes for them are deleted.
A target that the shard sees for the first time also makes the open grants late: it may have restarted before that.

## After the commit

`CheckSavedRangesRequest` replaces `UnsyncedTargets`, the client's reading of chunk records, the upload check and the outage mode of `ResyncFileRequest`. The shard assesses exactly
the written ranges, asks the targets (all of them with immediate sync, otherwise those that it has yet to reconcile), and repairs exposed chunks. It reads the chunks again after
the answers, because a merge may have deleted a blob meanwhile.

The request is skipped if the call itself stored all the bytes that it covers, which is the create, write and close of a small file. With delayed sync it is also skipped if the call
made any commit whose reply shows no lost chunk and no pending pass, which is the close of a large file.

| Rejected | Why |
| --- | --- |
| Skip it while the client's map is unchanged | A paused mount has an old map |
| Skip it if the receipts are under 0.5 s old | A server that pauses just before the call would count |
| Wait until a silent server is marked as down | One that only the shard cannot reach is never marked |

**Cost.** Not timed. One request for a sync or close after background saves, and for each further `close` until an `fsync`. Such a call now waits while the shard is down.
With immediate sync that request visits every chunk that the handle has written since its last `fsync`. An unlock covers only the writes since the last sync of any kind.

**Limits.** Damage that neither the shard nor the asked target has reported is like damage just after the call. The link of an unnamed upload refuses lost chunks,
and waits for a pass unless the upload's check began with the present cluster map. Waiting for every pass would stall all streams after each restart.

**Tests.** `SaveCheckTest.*`, `test_mount_confirmed_saves.py`, and three planted bugs for `check_damaged_saves`.
