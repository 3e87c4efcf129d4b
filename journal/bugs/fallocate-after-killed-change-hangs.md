# An extending `fallocate` after a killed change never returned

Found by a model-run check that kills random file operations. No release has it.

**Symptom.** `fallocate` kept the inode's lock until its caller was killed, and the mount repeated lookups all that time.

**Cause.** A change waits for the refresh that follows an [abandoned one](../710-abandoned-requests.md). Linux ignores new sizes during an extending `fallocate`.
Its handler began to wait before it had recorded the resize, so that refresh was neither applied nor deferred.

**Fix.** The handler records the resize first, as those of truncation and `copy_file_range` do.

**Test.** `test_extending_fallocate_follows_a_killed_change` did not return before.

**Cost.** None.
