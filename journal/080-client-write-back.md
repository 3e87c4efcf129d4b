# The client's write-back buffer

## Problem

A write must be cheap, many clients must be able to write one chunk, memory must be bounded for any number of
files, and a caller may be cancelled at any suspension point (the mount cancels on a signal). The choices below
were made by reasoning; only the last section is measured.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Who commits | The caller of sync, or a task for each inode | A task for each inode. If the caller committed, a cancelled truncate could land after a later write and erase it. Truncate, hole punch and setattr go through the same queue. |
| Unit of buffering | Pages with read-modify-write, or extents | Extents. Only written bytes are committed, so neighbours in a chunk cannot harm each other. Slices under 16 KiB are copied into an arena, where adjacent ones merge. |
| Avoiding deadlock on the budget | Flush when a writer blocks, or keep unflushed buffers under half of the budget | The second. A blocked writer then always waits for a flush that is already running. |
| Reading one's own writes | Flush before each read, or overlay | Overlay. A read first waits for the commit in flight: that commit may already be applied and overwritten by another client's finished sync, and overlaying it would return older bytes. |
| After a failed flush | Keep the bytes and retry, or discard and report once, or discard and fail the open handles for good | The last. Keeping them would pin the shared budget. Reporting once lets the next fsync succeed for bytes that are gone. |
| An append whose outcome is unknown (the session expired) | Repeat it, or fail | It is repeated only if the file's generation is unchanged. Otherwise it fails, since a duplicate record is a wrong answer. No test reaches this branch. |
| Streaming put | An unnamed inode and a link, or one commit at the end | One commit up to 32 GiB, reading the source again if a grant closes. A new inode would lose the file's own mirrors and its retained snapshot, so it is used only above that size and for input of unknown size. |
| Grant renewal | Renew every grant, or retire at half of the lifetime | Retire. Only a grant with uncommitted blobs is ever renewed, and an idle client has no timer for grants. |

## Checks

The simulated tests passed at their first run on a working cluster, so four bugs were planted to show that they
can fail:

| Planted bug | Caught by |
| --- | --- |
| Read-ahead ignores the chunk's generation | `ReadAheadNeverReturnsOldBytes` |
| No retry after `kGrantClosed` or `kConflict` | `PausedWriterCommitsEachChangeOnce`, `ConcurrentAppendsAreWholeAndOrdered` |
| The budget admits 100 times its capacity | `WriteBufferIsBoundedForManyFiles` |
| Path components are looked up one by one | `RoundTripsDoNotGrowWithPathDepth` |

## Bug: an immediate sync did not wait for a restart

The black-box fault test saw 265 `EIO`s from fsync and close in a 200 s run with two full restarts. The data was saved,
but the request to resync it gave up at its first error, while reads waited. It now retries for `unavailable_timeout`.
`ImmediateSyncWaitsForRestartingServers` fails without the fix. Unlike a read, it waits the full timeout for a lost chunk too.
