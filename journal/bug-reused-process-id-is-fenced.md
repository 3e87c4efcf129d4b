# A process that reuses a lock caller's id is fenced

**Found by:** a model that did not write the code.

**Symptom:** a job kept the lock of an ended `flock 9`. After the loss of that lock, an unrelated process with the id of `flock` got EIO.

**Cause:** a lock's fence names its caller by process id until the lock is released.

**Open; no fix was tried.** Comparing start times would read `/proc/PID/stat` at each lock. That read can wait for the process, and a wrong mismatch
would remove a holder's fence, which is worse than this error.

**Test:** the case `reused-process-id` of `test_lost_lock_fences_and_marks_only_its_holders_changes` is expected to fail.
