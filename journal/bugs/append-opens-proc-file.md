# Each append opened a file of /proc on another thread

Found by a model-run check of the fix for [`execve` during a transfer](execve-during-libaio-transfer.md). No release has it. It is partly fixed.

**Symptom.** A write with `O_APPEND` took 13 system calls of the mount instead of 3, and 33 µs of CPU time instead of 17 (best of five runs on a busy host).

**Cause.** The read of /proc/TID/syscall moved from the event loop to a thread, and lost the cache of descriptors on the way.

**Fix.** That thread uses the same cache: 11 system calls and 24 µs.

**Test.** `test_appends_reuse_the_descriptor_that_shows_their_flags`. `test_most_writes_need_no_flags` now counts the reads, because the opens no longer show an inspection.

**What remains.** The other 8 calls are the two switches of threads. A read on the loop is safe only if the caller waits for the write, and the request does not say so.
A write that extends the file always waits, but the mount does not know the size that the kernel compared. A wrong guess would deadlock the mount on Linux 6.1.
