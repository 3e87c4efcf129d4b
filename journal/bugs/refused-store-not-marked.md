# A refused store was neither reported nor marked

Found by a model that did not write the code. No release had it.

**Symptom.** Two mounts updated a mapped file in turn under a lock. One was paused after a store, and its process exited. The file had the other's older bytes, without an error.

**Cause.** [An earlier fix](mapping-passes-fence.md) made the mark spare all saves since the open, also those before the lock.

**First fix.** The mark spared the saves after the holder's last page read or the mount's last commit. That dropped a store if another process had read the page.
It marked the next holder's bytes if the holder opened the file after the loss, or another process saved it then.

**Fix.** The client knows from its lock requests and [long polls](killed-mount-loses-wal-commit.md) until when each lock is certainly held. The mark spares the saves after the
newest generation that the mount saw within that time, by any process or recall. A process that has lost a lock cannot open a file with `O_RDWR`, because no such generation may be known.

**Cost.** While it holds a lock, a process's open with `O_RDWR` asks the lock's shard, at most once a second. Not measured.

**Test.** `test_refused_store_is_marked_over_a_save_that_preceded_the_lock`. All four cases of `test_mark_of_a_refused_store_spares_only_the_saves_after_the_loss`, and
`store-before-close` of `test_restart_fences_a_holder_without_the_descriptor`, failed with the first fix.
