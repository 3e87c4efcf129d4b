# A client that outlived a restore kept the later size, and its sync succeeded

Found by a model that did not write the code.

**Symptom.** After `backup restore`, a mount or library kept the later size of each file that it had open, and `sendfile` returned the later bytes or EINVAL.
`fsync` succeeded for writes that the restore had undone, also in a file that no longer existed. An override that discards commits has the same effect.

**Cause.** Four places assumed that a file's history only grows.

| Assumption | Fix |
| --- | --- |
| `FileWriter`: a reply with a lower generation has raced with a commit | It asks the shard again. That request cannot precede the commit, so a lower generation in its reply is a rollback |
| `ContentLeases`: a file that has the version of its open has not changed | A revalidation also compares the newest version that the client has seen |
| The check of a sync: only `lost restore` discards generations | The layout lists the generations between its own and the incarnation's minimum as discarded. The first change stores that entry, and until then the check's reply adds it |
| The same check: a file that does not exist was unlinked | That holds only for a put. An open file gives ESTALE |

| Other option | Why not |
| --- | --- |
| An epoch in each reply, and ESTALE for all earlier descriptors | It changes the wire format, and fails each open file after an override that has lost nothing |
| The shard reports at least the incarnation's minimum as the generation | Range leases compare generations, so such an override would discard all buffered writes |

**Cost.** One more request for a `stat` or `open` that races with its own client's commit. One entry of `discarded_generations` in each file that changes after a restore or an override.

**A gap in that fix,** found by a review. The failure of the second request was ignored, so the reply had the later size. That needed an outage right after the client's first contact
with the restored shard. The call now returns the error. If the file was deleted between the two requests, the first reply is used, so that a listing does not fail.

**Tests.** `test_mount_after_restore.py`, `test_outage_after_restore.py`, `Incarnations.OpenFileHasTheRestoredSize`, `Incarnations.SyncReportsTheWritesThatARestoreHasUndone`.
