# A crashed mount never exited

Found by a model that did not write the code.

**Symptom.** After SIGABRT during other clients' saves, 5 of 8 mounts stayed, and they and their callers survived SIGKILL.

**Cause.** For a core dump, even with a size limit of 0, the kernel stops all threads before they close their descriptors. It then waits for a refresh thread, which waits for the stopped event loop.

**Fix.** The mount is not dumpable, so such a signal ends it as SIGKILL does. A handler that closes the connection would miss the faults of threads that block signals.

**Test.** `test_aborted_mount_exits_during_refreshes`, which failed before.

**Cost.** A mount writes no core file, and only root can attach a debugger to it.
