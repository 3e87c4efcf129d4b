# Records, index and recovery

## Problem

A restart must be fast, keep every acknowledged blob, and never take a torn or merely cached record for a durable one. The
format was chosen by reasoning; the bugs below came from the simulator.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Deletions | Not recorded. Grant reconciliation is needed anyway, and removes what reappears. A full disk can delete. | Tombstones: writes for each deletion, and rules for how long to keep them. |
| Torn tail or corruption? | Not distinguished. Every intact record is kept, and a restart makes the shards check the target. | Stopping at the first bad record, which turns one bad byte into the loss of the rest of the segment. |
| Finding the next record | Search for the magic; header checksums are seeded with a secret and the position. | An unseeded checksum: a stored segment file would yield records. |
| Block checksums | The running CRC at each 16 KiB, so one pass gives them and verifies the sender's checksum. | Independent CRCs (two passes); checksums between the blocks (one read fewer for small ranges, but the data is no longer contiguous). |
| Index | A B-tree by blob id with 24-byte entries: 34.8 MB of heap for a million blobs, and a restart of 1.0 to 1.1 s. | A hash table: no range for a grant, no resumable listing, and a pause and double memory at each resize. |
| The blobs of one segment | A scan of the index, which also works without an intact footer. | A list for each segment, in memory. |

## Bugs found

1. **A readable record is not a durable one.** After a failed sync and a process restart, the scan found the batch, a second
   sync succeeded without writing it, and a retried put was acknowledged from it. Compaction could also have removed the
   only durable copy. This was found by reading the simulated disk's model of failed syncs. Each header now names
   its batch, and recovery writes the last batch again.
2. **That fix lost data.** It padded the last block with zeros. If a passing read error had hidden the next record from the
   scan, its header was erased. The model test failed on 5 of 12 seed ranges, but not on the default one. Recovery now writes
   whole blocks back as it read them, and a directed test covers it.
3. **Footer and scan disagreed.** Footers left out deleted blobs, to bring fewer back. When a footer was unreadable for
   one start, the scan found such a record, it won as the newest, and compaction removed the older copy. The next start read
   the footer, and the blob was gone. One of 1,200 seeds showed it, after the same 1,200 had passed with other timing.
   A footer now lists every record.

## Planted bugs

Each was put into the source alone, and removed again.

| Bug | Model test, default seeds | Directed test |
| --- | --- | --- |
| Acknowledge without a sync | Caught | Caught |
| No directory sync for a new segment | Caught | Caught |
| The last batch is not written again | Caught | Caught |
| A partly unreadable segment is sealed | Caught | Caught |
| Bug 2 | Missed | Caught |
| Reads skip the block checksums | Caught | Caught |
| Compaction drops a blob after a read error | Missed | Caught |

After the fixes, 4620 seeds of the model test passed, each with 20 restarts.
