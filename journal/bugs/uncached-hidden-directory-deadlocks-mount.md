# A link or rename in the root deadlocked the mount

Found by a model that did not write the code.

**Symptom.** Two mounts appended to a file in the root while a process linked or renamed it. One mount hung, and the other's `fsync` gave EIO after 61 s.

**Cause.** A write held the file's lock and waited for a refresh. The refresh had to look up the hidden directory, which needs the root's lock. The rename held that lock
and waited for the file's. The directory was uncached after an eviction, or because a second open did not wait for the first open's lookup of it.

**Fix.** Each open waits for that lookup, and a thread keeps the directory open in the private bind mount. The script then ran 44 to 62 rounds for each trigger; it had hung by round 2.
Two of those rounds took 5 s instead of 1 s, for an unknown reason.

**Open.** By reading, a mount that cannot make the private bind mount still hangs after an eviction. A descriptor in the visible mount would make `umount` fail with EBUSY.

**Test.** `test_size_is_refreshed_while_the_root_directory_is_locked`, with `should_evict_names`.

**Cost.** One idle thread for each mount.
