# A copy replaced a running target or its open segment, and writes went to the original

Found by a model that did not write the code.

- **Symptom.** A copy of a target directory was renamed or mounted onto its path, or `rsync` replaced its segments. Files counted as protected, and were lost with one other server.
- **Cause.** Writes used the open descriptor, and reads the path. The checks compared the disk id and the names of the segments, which a copy shares.
- **Fix.** The check of the directory also compares its inode. Each batch compares the inode of its segment before it is acknowledged. After a mismatch the target
  is opened again, and the shards reconcile it.
- **Tests.** `test_copy_that_replaces_a_running_target_is_reconciled` and `test_replaced_segment_takes_no_acknowledged_writes`.
- **Cost.** One `stat` for each batch and each change of a name; not measured.
- **Limit.** An older copy of a segment that takes no further write is damage like any other: a read or a scrub finds it.

With this fix, a server with 32 targets sometimes exceeded a data limit of 4 GiB, under which it had run before. With stacks of 2 MiB it did not in 15 runs.
The likely cause is that each disk's helper threads now start for the `stat`. Their stacks count against that limit.
