# An OFD lock conflicted after its close

Found by a model that did not write the code.

**Symptom.** `F_OFD_SETLK` on a second mount gave EAGAIN right after the holder had closed its only descriptor.

**Cause.** `close` waits for FLUSH, which does not say whether it is the last. The unlock follows in the asynchronous RELEASE.

**Fix.** Such a FLUSH announces the close to the shard. A conflicting request waits until the mount has unlocked or has seen no RELEASE,
for at most 2 s. The retry of `flock` would not do: FUSE does not tell OFD from POSIX locks, so each busy SQLite lock would take 50 ms. A RELEASE that
the kernel holds back for over 50 ms, behind a burst of write-back, can still cause a conflict.

**Test.** `test_lock_is_free_on_another_mount_when_close_returns`.

**Cost.** One more round trip in such a `close`. Not measured.
