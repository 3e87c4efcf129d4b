# `stat` calls beside a long truncation took all refresh threads

Found by a model-run check that pauses the storage servers. 0.5.0 has it too.

**Symptom.** A truncation waited for 45 s while other threads called `fstat`. 25 s after the servers had resumed, 44 of 92 calls and a later write still hung.

**Cause.** Such a call lets a helper thread wait for the inode's lock. After 10 s, or when its caller was killed, that refresh was cancelled, which released its permit while the thread stayed blocked.
So all 16 threads came to wait there. The one that got the lock was no longer known as a helper, and its getattr waited for a refresh, which needs a free thread.

**Fix.** A refresh that has its permit runs to its end. Only the caller's wait is cancelled.

**Test.** `test_killed_stat_callers_beside_a_truncation_leave_refresh_threads` counts the blocked threads.

**Cost.** One more task for a `stat` within 10 s of a resize.
