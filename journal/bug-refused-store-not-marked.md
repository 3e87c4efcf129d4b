# A refused store was neither reported nor marked

Found by a model that did not write the code. No release had it.

**Symptom.** Two mounts updated a mapped file in turn under a lock. One was paused after a store, and its process exited. The file had the other's older bytes, without an error.

**Cause.** [An earlier fix](bug-mapping-passes-fence.md) made the mark spare all saves since the open, also those before the lock.

**Fix.** For each fence, the writer keeps the generation of the last page read that checked the fence or preceded it. The mark spares only later saves.

**Test.** `test_refused_store_is_marked_over_a_save_that_preceded_the_lock`.
