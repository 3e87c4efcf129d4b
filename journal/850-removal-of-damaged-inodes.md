# The removal of a damaged inode

**Problem.** After [journal 815](815-quarantined-files.md), an inode that did not decode or validate had no way out: its name, its queue entry and its counts stayed for good.

| Option | Verdict |
| --- | --- |
| Load a sanitized inode everywhere | Rejected. Any `chmod` or background edit would store it, and a dropped chunk would then read as a hole |
| Invent attributes for `stat`, so that a mount's `rm` works | Rejected. A directory would list as an empty file |
| **Salvage the valid fields only in the transaction that removes a name** | Chosen. `ridge rm` needs no `stat` |
| Find the queue entry by a scan | Rejected. The queue can have millions of entries |
| **The queue's reader keeps each position** | Chosen. The job parks or erases that key without the inode |
| Subtract the salvaged counts | Rejected. A wrong flag wraps a counter around |
| **`fsck` stores its recount** | Chosen. It does so only if the recount is complete: no quarantined file, and no stray queue entry |

A wrong guess: the parked file was expected to make `resync wait` report a loss, as a comment said. The wait reported success, also for the files that journal 815 parks.

**What stays.** Blobs that only the damaged field recorded. A damaged inode without a name stays too.
The test of the blobs is expected to fail: `known_issue_blobs_of_damaged_inode`. The quota stayed too, until [journal 926](926-correcting-usage-counters.md).

**Not fixed: a damaged record that belongs to no file.** Entries of the trash are now skipped, because that only keeps a file longer. The others have no safe default.
A skipped prepared transaction can be the second half of a committed `link`, and the unlink of the first name would then delete the file.
Default totals would issue blob ids again. So the group stays unavailable, and needs a restore.
