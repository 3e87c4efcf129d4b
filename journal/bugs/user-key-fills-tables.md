# M9: a user key filled shared tables, and kept others' unlinked files

Found by a review of the handlers.

| Cause | Fix | Test |
| --- | --- | --- |
| One key could create all 131,072 lease holders of a shard, after which other mounts got no content leases | A user key gets an eighth | `UserKey.CannotFillTheTableOfLeaseHolders` |
| The same for the rows of `ridge top` | A uid gets a quarter | `LoadRegistry.AUserKeyLeavesRowsForOthers` |
| A keep-alive could name any inode as open | An open that the leader does not know needs a capability, which each lookup returns | `UserKey.CannotKeepAFileThatItNeverOpened` |
| A session that never completed its report to a new leader kept all unlinked files of the shard | The leader waits for it as long as for a crashed client, 24 h | None |

**Several keys.** Eight keys, or four uids, could still fill the tables together. User keys now have a limit apart from the other roles, and each key or uid gets 64 entries even above it.
Only an operator creates keys, so memory stays bounded, at about twice the earlier bound. A share of the remaining entries was rejected, because it reaches zero after some dozens of keys.
Tests: `UserKey.SeveralKeysCannotFillTheTableOfLeaseHolders`, `LoadRegistry.ManyUserKeysLeaveRowsForOthers`.

**Cost.** One AES block for each reply about a file to a user key, and 8 bytes for each open file in its keep-alives. Not measured.
