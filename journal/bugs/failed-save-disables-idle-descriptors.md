# A failed save failed the writes of idle descriptors

Found by a model-run check of the released programs.

**Symptom.** After one process had exceeded a quota, another's SQLite connection on that mount could never commit again.

**Cause.** Each handle that was open at a failure returned it for ever.

**Fix.** On a mount, that holds only for the handles whose bytes were discarded. Each other gets the error from its next `fsync`, as with Linux's `errseq`, because PostgreSQL
syncs on another descriptor than it writes. Unless the writers have reported the failure, it also gets it from its next unlock, and from a close before that.
The libraries keep their documented rule: their handles belong to one program.

**Test.** `test_idle_descriptor_can_write_after_the_failed_save_of_another`.

**Cost.** None without a failure.
