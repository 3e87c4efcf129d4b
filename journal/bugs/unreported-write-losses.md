# Seven ways to misorder a write or hide its loss

An independent tester showed the first five with scripts, and gave the last two as leads. Options were compared by reasoning, and no cost was timed.

| Symptom | Cause | Fix | Rejected |
| --- | --- | --- | --- |
| An expired mount's write came back after a truncation to the saved size | The shard compared only the generation, which such a truncation keeps | It compares the modification time too, which also covers holes, empty puts and `utimensat` | A new generation for each truncation: it makes mirrors stale. The change time: a rename would discard writes |
| A buffered write replaced another mount's `utimensat` | Only a size recalled range leases | So do the time, mode and owner | |
| `cp` and `mv` copied zeros from a file with lost stores | `SEEK_DATA` found only holes | It fails, and the file reports all its blocks, because `tar --sparse` reads no file without blocks | |
| `fsync` succeeded after `lost restore` | The restored bytes are healthy | The layout lists the discarded generations. The writer compares them at each commit and check | Failing every descriptor that was open during a restore: it could never sync again |
| `exit()` dropped the writes of a handler from before `dlopen` | That handler runs after the library's | A later call on the exiting thread registers the handler again | Any thread: a busy one could prolong the exit without a bound |
| `msync` succeeded for a store that equals lost bytes | Only changed bytes were recorded for the check | The sync checks the whole dirty pages | Writing them whole: it undoes other mounts' stores |
| No flag for discarded writes behind a queued truncation | The truncation counted as replacing them | The flag follows such an operation, which replaces nothing | Keeping those writes: a failed truncation would leave a gap |

The first fix missed a truncation that is followed by an assignment of the earlier modification time. The inode now counts all such changes in
`modification_count`. The generation and the time are still compared, because a restore of the metadata can lower the count.

**Limit.** A store that equals lost bytes fails its `msync`, but does not repair them.
