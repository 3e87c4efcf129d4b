# A lock that was taken after a lazy remount did not fence the next mount

Found by a model-run check of the released programs.

**Symptom.** The process lost the lock, and then overwrote the file of the next holder through the new mount at its path.

**Cause.** The new mount stopped asking for the locks of the earlier one once it had none, or never began.

**Fix.** After each acquisition a mount checks whether it is still at its path. If not, it reads an attribute there, which the next mount answers once it carries the fence. Polling was rejected: an earlier mount that has never taken a lock is unknown, and a paused next mount would change files before its next poll.

**Test.** `test_lock_of_a_detached_mount_fences_the_next_one`.

**Cost.** One `statx` on a helper thread for each acquisition. Both mounts need this version.
