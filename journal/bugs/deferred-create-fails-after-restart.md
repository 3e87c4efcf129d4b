# A deferred create failed after a metadata restart

Found by a model that did not write the code. `open` gave EACCES for a read-only mode, and `lseek(SEEK_HOLE)` gave
ESTALE.

**Cause.** The reserved id was void, so the file got another. The pending create and the handle's reader had the first.

**Fix.** The open takes its create by the kernel's node id, and a seek reads the writer's present inode.

**Test.** `test_deferred_create_after_a_metadata_restart`.

**Cost.** None.
