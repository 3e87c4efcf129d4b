# Incremental backups missed a saved write

Found by a tester that did not write the code. `tar -g` on one mount archived a file while another mount had a buffered write. The next
run skipped the file, so the restore had the old bytes.

**Cause.** Since [C8](c8-modification-time.md), the commit stored the time of the `write`, which preceded the first run.

**Fix.** The commit stores the shard's time if another session may have read the file since the write. `FileReadTable` records lookups,
layout reads, listings with attributes and the ends of leases, in the leader's memory. Another session's open file counts too. Evicted
entries and the time before the leader's term count for every file.

**Rejected.** Always storing the commit's time as the change time. git compares that time too, so C8 would return.

**Test.** `SaveOrder.SaveIsNewerThanAnotherClientsReadOfTheOldState`, `test_save_is_newer_than_a_leased_stat_of_the_old_state`,
`FileReadTable.EvictionKeepsTheReadsOfOtherSessions`.

**Cost.** One hash table update for each such read, and up to 32,768 entries on each shard. Not measured. With another reader, the
writer's `fstat` shows a later time after the save than before it.

**Limit.** A lease holder can still read the old state between the commit and the arrival of its recall. The save has not returned by
then. That interval also existed when every commit stored the shard's time.
