# The release of a lock left guarded writes unsaved

Found by a model that did not write the code.

**Symptom.** Two mounts incremented a counter 80 times under a lock, and it ended at 40. Either the lock was a `flock` or OFD lock on another file and ended
with its `close`, or the counter was in a mapping and the lock ended with an unlock.

**Cause.** Such a lock ends with the RELEASE, which names no process, and the FLUSH before it saved other files only for a POSIX lock. The kernel writes no page back for an unlock.

**Fix.** The FLUSH saves the process's other files for any kind of lock. An unlock or downgrade of an exclusive lock first has the file's pages written back.

An unlock also saves the other files that were written under a lock on its shard. Those writes kept the lock's fence, so a pause after the unlock discarded them.
That missed `copy_file_range`, whose destinations are in another table, and downgrades: the next holder read old bytes in 10 of 10 tries. Both are now covered.
Dirty mapped pages of other files are not written back. Like any other reader, the next holder sees them after `msync`.

**Test.** `test_end_of_an_exclusive_lock_saves_another_file`, `test_unlock_saves_the_writes_to_another_file`, `test_close_of_a_lock_file_saves_the_writes_to_another_file` and `test_unlock_saves_mapped_stores`.

**Cost.** Each such unlock of a mapped file drops its pages and saves them. In one run on a loaded machine, a SQLite commit in WAL mode took 70 ms, and 12 ms on bf94b79.
