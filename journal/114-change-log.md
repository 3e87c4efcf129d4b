# Naming the files that a restore takes back

## Problem

After all metadata is lost, a restore returns each file to its state at the backup. A changed file whose old blobs still existed
reverted without being named. Only the targets survive, so the evidence must be there.

## Options, compared by reasoning

| Option | Outcome |
| --- | --- |
| The inode id in each blob's header, as journal/043 proposed | Rejected. A truncation, a hole, a rename and a deletion write no blob. A whole-file put stores its blobs before it knows the inode. An uncommitted blob would be a false report. |
| A tombstone on the file's own targets, before the commit | Exact, but each change of a name would wait for storage servers and fail with them. |
| A log of changed inodes on the targets, before each reply | The same wait, and one blob for each log entry. |
| That log, committed in the shard and moved to the targets in the background | Chosen. No request waits, and a failover loses nothing. The last second before a total loss can be missing. |

## Details

- **No cost without backups.** The first `backup create` starts the log. Resync and repair change neither names nor generations, and add nothing.
- **No bookkeeping for the blobs.** The day is part of the blob id, so the shard answers the collector's usual query from the id alone. A list
  of the blobs in the shard would be lost with the metadata anyway; the reader lists an id range on each target.
- **Latest record wins** was the first rule for the comparison, and is wrong: a `chmod` after the restore logs the backup's generation again
  and would hide the change that was taken back. Values that equal the backup's are now ignored.
- Sequence numbers expose a lost page, except at the end of the log. So the reader also fails if as many failure domains are unread as a page has copies.
