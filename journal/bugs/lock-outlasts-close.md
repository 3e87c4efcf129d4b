# A lock was visible after its holder had closed the file or ended

Found by a model-run check of the released programs.

**Symptom.** `flock(LOCK_NB)` gave EWOULDBLOCK after `close` had returned beside a slow save, or after the killed holder was reaped. `F_GETLK` reported the lock of a closed file.

**Cause.** `close` saved the buffered writes, but left the mapped stores to the RELEASE, for which nothing waits. It announced itself only after its saves, which a killed process does not wait for. A lock test ignored announcements.

**Fix.** `close` saves all that the RELEASE would. The close of a killed process is announced at once, also for POSIX locks. Lock tests wait for announced closes.

**Test.** `test_mount_lock_releases.py`.

**Cost.** The close of a descriptor with a `flock` or OFD lock writes the mapped stores of the mount back. If the saves of a killed holder take over 2 s, a request is still refused, because the lock is still needed.
