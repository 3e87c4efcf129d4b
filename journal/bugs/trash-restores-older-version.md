# `trash restore` returned an older version, and `trash list` omitted files

Found by model-run checks with files that were moved in from other directories.

**Symptom.** A name was replaced and then unlinked, and its restore returned the replaced file. After a failover, a listing lacked files whose `unlink` had returned.

**Cause.** The entry is on the inode's shard, which stored and dated it when it learned the decision. That can be seconds after the reply.

**Fix.** The name's shard dates the removal when it reads the name, so one clock orders all versions of it. A listing waits for the shard's prepared transactions.
Before `upgrade finalize`, entries are dated as before.

**Rejected.** The time of the preparation needs a stored field too, and compares the clocks of different shards.

**Test.** `LateDecision` in `tests/unit/trash`.

**Cost.** One time in each entry, and in two messages between shards. A listing waits while a coordinator has no leader.
