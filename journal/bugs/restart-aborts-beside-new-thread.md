# A node that restarted itself could abort instead

- **Found by** CI, once, in `test_only_copy_is_kept`.
- **Symptom.** A metadata node that had read a damaged block ended with `std::system_error: Resource temporarily unavailable`, instead of restarting and verifying its store. Nothing was lost.
- **Cause.** The node restarts with `execve`. Until that call has ended the other threads, Linux's `copy_fs` fails each `clone` with `CLONE_FS` with EAGAIN. Another thread started a worker in that interval, so `std::thread` threw.
- **Fix.** The restarting thread first calls `unshare(CLONE_FS)`, so that the kernel marks only its own attributes. A seccomp filter that refuses `unshare` leaves the race.
- **Test.** `RestartDeathTest.OtherThreadsCanCreateThreadsDuringARestart` restarts 200 times beside four threads that create threads. It failed in 8 of 8 runs without the fix.
- **Cost.** None.
