# SIGTERM hung a mount with a dirty mapping

Found by a model that did not write the code.

**Symptom.** Neither the mount nor its users ended, even after SIGKILL.

**Cause.** The mount stopped reading requests and then waited for the running ones. A recall in that time started a page invalidation, which
waited for a write-back and kept the connection open.

**Fix.** The mount reads requests until the running ones and all invalidations have ended.

**Test.** `test_sigterm_ends_a_mount_whose_dirty_page_is_recalled`.

**Cost.** A busy mount takes up to 5 s to stop.
