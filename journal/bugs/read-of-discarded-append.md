# Reads ended early after the failed save of an append

Found by a model-run check.

**Symptom.** The writer read its record, and after the background save had failed, the end of the file.

**Cause.** An append has no offset before its commit, so its discard recorded no range.

**Fix.** It records the offsets at which this mount has shown the bytes.

**Test.** `test_read_of_a_discarded_append_fails`.

**Cost.** Until the report or the flag, another mount's record at those offsets gives EIO on this mount too.
