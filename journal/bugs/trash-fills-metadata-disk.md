# One user's trash filled the metadata disk

Found by a model that did not write the code.

**Symptom.** A user with a quota of 10 files removed files with 1 MiB of extended attributes each. Other users' creates failed, and their trash was purged first.

**Cause.** Neither quotas nor the trash counted metadata, and a full disk purged in the order of expiry.

**Fix.** A filling disk purges [the largest shares](../801-shares-of-shared-state.md). Quotas count the attributes of an inode beyond 4 KiB.

**Test.** `test_filling_metadata_disk_purges_the_largest_share_of_the_trash`, `test_extended_attributes_count_towards_a_quota`.

**Cost.** One more key for each owner in a log entry with removals. A large share is purged early once the disk is filling, not only when it is full.
