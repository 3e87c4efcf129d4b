# A mount that could not start a thread kept stale pages

- **Found by** a model-run check. It was a regression of the wait at a limit on threads: 0.5.0 aborted there.
- **Symptom.** A mount near `ulimit -v` was cut off. Another mount's `fsync` succeeded, and the first one's mapping kept the old bytes.
- **Cause.** The drop of the pages waited for a thread, while the event loop still renewed the watchdog's deadline.
- **Fix.** If a helper thread cannot start while a content lease with cached pages has expired or is about to, the mount exits. The watchdog then drops the pages. Only withholding the deadline would not do, because a cgroup's limit denies the watchdog threads too until the mount has ended.
- **First attempt.** Only the pools checked the lease. A second check found their threads waiting for an isolated thread instead, with stale bytes for 6.3 s in 6 of 14 runs. Each wait for a thread now checks.
- **Test.** `IsolatedThreadDeathTest.ExitsIfALeaseExpiresDuringTheWaitForAThread`. `test_mount_without_threads_drops_pages_when_their_lease_expires` timed out before.
- **Cost.** Such a mount loses its unsaved writes, as in 0.5.0. So can one that has few spare threads when many leases expire: with 30, and 200 mapped files, a metadata pause of 3 s ended it. With valid leases it still waits for a thread.
