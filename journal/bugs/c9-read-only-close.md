# A read-only close did not save a mapping

Found by a model that did not write the code. Another mount read old bytes after the close.

**Cause.** Only the flush of a writable handle saved.

**Fix.** Any flush saves once the file has had a write-back.

**Test.** `test_close_of_a_read_only_descriptor_saves_the_stores`.

**Cost.** Such a close waits for a save.
