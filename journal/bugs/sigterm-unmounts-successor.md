# SIGTERM unmounted another file system

Found by the model that fixed [M1](m1-paused-mount.md).

**Symptom.** After a lazy unmount and a new mount on the same directory, SIGTERM to the old process removed the new mount. Programs would then write to the local directory.

**Cause.** libfuse unmounts by path.

**Fix.** The mount only closes its connection if the path has another device number.

**Test.** `test_sigterm_of_a_detached_mount_keeps_its_successor`.
