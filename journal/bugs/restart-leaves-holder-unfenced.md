# A lock holder continued without its lock after a restart of its mount

Found by a model that did not write the code.

**Symptom.** `flock LOCK SCRIPT` incremented a counter on two mounts. One mount was restarted meanwhile. Both jobs succeeded, and one increment was lost.

**Cause.** The fences were only in the old mount's memory, and the script's paths led to the new mount.

**Fix.** Each lock has an empty file in `/dev/shm`, whose name has the mount point's hash, the inode and the device. A new mount fences the processes that have such a
file open. Fencing every process with any descriptor of the old mount needs no record, but would stop jobs that never had a lock.

**Open.** A mount in a container has a new `/dev/shm` and sees no outside descriptors. It could only fence all callers for ever, because it never
learns of their close (`test_restart_fences_a_holder_outside_the_pid_namespace`).

The first fix also missed an orphan without the descriptor, which is now found by the process group of a holder. It also missed a store into a cached page that was written back after
the close of the old descriptor. Such a holder now [cannot open the file](refused-store-not-marked.md) with `O_RDWR`. `test_restart_fences_a_holder_without_the_descriptor` failed for both.

Tests left records behind, because they never reuse a mount point. A holder outlives its mount, so the mount cannot remove them at its end. The test harness now does.

Another such model found that the first fix missed a lock taken through a bind mount, because it looked for detached mounts, and a process with over 4,096 descriptors.

A third found two more holders: one whose mapping kept the `flock` of a closed descriptor, and the orphan of a child that inherited the descriptor after the search.
The search now reads mappings too, and a process group is searched again once its holder has ended (the cases `mapping` and `orphan-of-new-holder`, which failed before).
A read of mappings can block, so the start waits at most 10 s for it. A child that inherits only the mapping, and whose parent then ends, is missed until the next search.

**Test.** `test_restart_fences_a_holder_on_a_bind_mount` and `test_holder_is_fenced_after_restarts_of_its_mount`.

**Cost.** Two system calls for each lock. While such a process exists, the mount searches /proc every 10 s.
