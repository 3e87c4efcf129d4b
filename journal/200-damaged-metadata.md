# Damaged metadata (W1)

## Problem

One flipped bit in the first block of a table made scans end early with no error. A file read as zeros, a short backup
passed `backup verify`, and a follower installed a short snapshot.

## Which paths drop the error

Read in Debian's source of RocksDB 7.8.3, beside upstream pull requests 11782 and 11788.

| Path | Finding |
| --- | --- |
| Iterators | `MergingIterator::SkipNextDeleted` pops a child without its status in two places: at a file boundary, and after a key under a range tombstone of the same level. The rest of that level vanishes, so older values can reappear too |
| Compaction | Not affected in this version: its merging iterator gets no range tombstone iterators, so it takes neither branch. Tested with a bad first block in each table |
| Point reads | Return the error. A bad filter block counts as "may match" |
| Manifest | A flipped record length looks like a torn tail, and the store opens in an earlier state. The log check or the restart rule covers that |
| `CURRENT` missing | With `create_if_missing`, RocksDB would start an empty store. That option is now off once a table exists |

## Closing the hole

| Option | Verdict |
| --- | --- |
| RocksDB 8.7 | Not in Debian 12 |
| `ignore_range_deletions` | Avoids both branches, but existing stores hold range tombstones |
| `--wrap` of `VerifyBlockChecksum` at link time | A private symbol, and it misses read errors |
| An `EventListener` | Sees read errors, but no wrong checksums |
| A `FileSystem` wrapper that checks each block's trailer while an iterator moves | Chosen: public interfaces, one more XXH3 for a block that is not cached |

With the wrapper disabled, `StoreDamageTest` gets 53 wrong scans and 53 wrong snapshots. With it, none.

That was not the whole hole. A sweep of every seventh bit (`RIDGE_BIT_STRIDE=7`, 350 s) found one more wrong scan, and one failure that
`VerifyChecksum` did not confirm. The footer of table format 5 has no checksum. The first guess was a handle that named another valid block.
The offsets showed otherwise: the format version had changed from 5 to 1, which has another framing of compressed blocks. So blocks with right
checksums failed later, and that error was dropped too. The wrapper now checks the version, and the handles against the metaindex, when a table is opened.

## After a failed read

A transaction reads synchronously and cannot be undone. Returning "absent" would run application code on a wrong value,
which asserts or sends deletions. An exception ends in `std::terminate` in our coroutines. So the process calls `execve` on
itself, which also works without systemd. All other errors are values, and restart only the thread.

The damaged data is deleted only once every group has a confirmed leader elsewhere. The node keeps its id: an empty replica
is the oldest possible old disk.

## Digests

An incremental digest needs the old value of each key, and followers write blindly, so it would add a read to every write.
A full scan at a marked log entry costs the write path nothing. A snapshot no longer flushes the write buffer, since that would
now make a tiny table every minute; it copies the buffer's index.

Wrong guess: that a leader can always commit a digest point before a snapshot. 5 of the first 300 seeds hung, and so did a seed of
`replica_test` in which both followers needed snapshots, so that nothing could commit. After 1 s the leader now reads its store twice instead.

Found by reading: after a failed sync the last log batch is readable but never durable, and a reopened log counted it. Replay now
writes that batch again.

## Damage and a full restart

In one of 60,000 seeds, a digest comparison marked one of three nodes as damaged, and `crash-all` then restarted the other two. They waited for the first to
prove that their disks were not old, and it waited for a leader. An override ends that, as for an empty disk. f564721 kept the fault injector from that
schedule; an independent review called that looser, and it was reverted. A fix would let a replica whose log is intact answer the restart handshake
without its store. That is a change to the model-checked restart rule, and was not built then (see journal 320).
