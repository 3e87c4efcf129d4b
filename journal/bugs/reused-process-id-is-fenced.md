# A process that reuses a lock caller's id is fenced

**Found by:** a model that did not write the code.

**Symptom:** a job kept the lock of an ended `flock 9`. After the loss of that lock, an unrelated process with the id of `flock` got EIO.

**Cause:** a lock's fence names its caller by process id until the lock is released.

**Fix:** each lock records the inode number of its caller's pidfd, and a process with another number does not get the fence. If either number is unknown, the fence stays.
Before Linux 6.9 all pidfds share one inode, so the bug remains there. Start times would work on those kernels, but a read of `/proc/PID/stat` can wait for the process.

**Cost:** three system calls for each lock, and for each holder among a request's processes. Not measured.

**Test:** `test_lost_lock_spares_a_process_with_a_reused_id`, which failed before.
