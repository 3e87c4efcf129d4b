# A cross-shard rename succeeded without moving anything

**Found by:** A model that did not write the code.

**Symptom:** Two clients both took one token by a rename.

**Cause:** The planner read the source, then saw the same inode at the destination, and took them for two hard links. The file had moved back before the source was checked again.

**Fix:** The coordinator tracks every change of the request's own name during an attempt. An error or an empty plan is returned only if there was none. A participant's refusal, such as ENOTEMPTY, is confirmed while the other shard's name is locked; that case is from reading and has no test.

**Tests:** `SuccessfulRenameHasMovedItsSource` in `tests/unit/namespace/transaction_test.cc`.

**Cost:** One hash table entry for each planned operation, and a second round for some refused renames. Not measured.
