# Failed saves, and saves without a sync (W7, W9, W10)

## Problem

On a full cluster an unlock returned 0 although its save had failed, `posix_fallocate` of 1 GiB succeeded with 48 KB free,
and the mold linker, which closes its output and then stores into the mapping, exited 0 and left zeros. Writes without a
sync stayed in the mount for 30 s. A put through a name on another shard did not notify the file's watchers.

We listed every place where a save can end with nobody waiting for its result. Beyond the three reported cases: a lock
downgrade, the implicit close of `exit`, `dup2` (every shell redirection) and `execve`, a page write-back that an earlier
failure refused, a read of the discarded bytes before any call had reported them, and a library handle that is destroyed
without `close`. For W7: saves by the write-back timer, by a full chunk and by a destroyed handle notified nobody.

## What records a failure that no call reports

| Option | Verdict |
| --- | --- |
| Keep the bytes and retry | They pin the shared write buffer, and other hosts read zeros meanwhile |
| A list of lost ranges in the inode | Every reader, report, truncation and restore would need a second rule |
| A layer whose one unit is a blob that no target has | Chosen. The existing rules make the bytes lost: reads fail, stale mirrors are no source, `lost list`, `status` and `resync wait` report the file, an overwrite heals it and `lost restore` works |
| Mark every failed save | An ENOSPC that `fsync` reported would destroy the old bytes, and make `resync wait` fail for the whole cluster |

A failure counts as reported only when each handle that wrote some of the bytes has returned it. FUSE does not say whether
a flush belongs to `close`, so after a failure the mount reads the caller's `PF_EXITING` flag and system call.

The mark can be late: the handle may stay open for hours, or the metadata service may be away. It must not destroy what was
saved meanwhile, so it carries the generation at the time of the failure and skips newer layers. The cost: if another
client changes the same chunk and resync folds it before the mark arrives, the mark skips the folded bytes, and only the
log and `Client::close()` report the failure.

The first version aborted the metadata node in `lost restore`, where `MapTracker` indexed a vector with target 0. The
integration test found it. The random simulation now has a workload of unsynced writes and the planted bug
`failed-save-not-marked`. We guessed that partitions would reach it; 500 seeds of `--fault isolate` did not, and seed 41 of
`--fault full-disk` did. Once writers waited for space, that took two minutes, so one run in ten of that workload now starts with
a save that cannot reach any server.

## When a buffer is saved

| Option | Verdict |
| --- | --- |
| 2 s after its first write | Cuts every chunk of a writer below 4 MB/s, and of any writer that waits for buffer space, so resync folds them all |
| 2 s after its last write | A log with a line each second is never saved |
| A check every 0.8 s that spares buffers which grew by 1 MiB, or whose writer is throttled | Chosen. A log is saved within 1.6 s, and a stream of 1.3 MB/s or more keeps whole chunks, each within 6.4 s |

## Tests

`test_failed_save_is_never_hidden` fails on 22a004f, and `syncfs-saves-nothing.sh` now passes. The unit tests
(`FailedSave`, `WritesBack*`, `PutThroughANameOnAnotherShardWaitsForTheHandler`) were not built against 22a004f.
