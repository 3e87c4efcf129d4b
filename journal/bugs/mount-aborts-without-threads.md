# A mount that could not start a thread aborted at the first open

Found by a model that did not write the code.

**Symptom.** With address space for at most two thread stacks, the mount started and then ended with SIGABRT.

**Cause.** Its threads start on demand, and nothing caught the exception.

**Fix.** A mount that cannot start 24 threads is refused with that cause. Its pools start their first thread before it is mounted. Without a reply thread, the event loop replies itself.

If the limit is reached later, `run_on_isolated_thread` waits until a thread can start. An error there would acknowledge a recall without its refresh.

**Cost.** Calls that need such a thread stall for as long as the limit holds.

**Test.** `test_mount_is_refused_if_its_threads_cannot_start`. `IsolatedThread.WaitsUntilAThreadCanStart` has a later limit.
