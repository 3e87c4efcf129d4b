# sendfile returned zeros after a pause of its mount

Found by a model that did not write the code.

**Symptom.** Another client shrank a file during the pause. If a page fault came first after it, `sendfile` returned zeros up to the old size, in 4 of 6 runs.

**Cause.** A short page read waited for the kernel's smaller size only if its own thread was in a splice. Another thread's splice takes the same pages.

**Fix.** Each short page read waits, unless the kernel is known to have the size. After 3 s a readahead fails, which unlocks its pages, and the kernel reads a single page.

**Failed attempts.** With eight files, that alone still gave zeros in most runs. Each drop first opened the file, and those opens blocked all 16 refresh threads at the locked pages.
Sending the notifications at once instead failed `test_splice_during_resizes_returns_only_written_bytes` in 21 of 24 runs. The suspected cause is an older, larger size
whose reply follows the read. A drop now waits for such a read as long as the open did, but on no thread.

**Regression.** A model that did not write the fix found that with 20 files, 35 of 60 calls returned zeros and each fault took 6 s.
A read that still waits for its lease or data does not count as delayed yet, so the opens again blocked all 16 threads.
At most four drops now open a file at a time. Each keeps its permit until its thread returns, also after its caller's timeout.

**Open.** A page fault must not fail, so its single page is delivered after another 3 s. It is delivered at once if no path leads to the mount. That is left only for a user's mount
(`test_page_fault_on_a_detached_mount_caches_no_zeros`, expected to fail).

Failing that single page instead was tried. With a loop of `fallocate` on this mount and one of `ftruncate` on another, a load of the file's first byte got SIGBUS in 3 of 3 runs.
The kernel's `fallocate` waits for the locked page, and ignores all sizes until it returns, so a longer wait cannot help either.

Blocked refresh threads were looked for again, with 32 files that another mount kept extending and truncating. None of 127,833 calls beside page faults returned zeros, and the slowest took 1 s.

**Test.** `test_sendfile_beside_a_page_fault_gets_no_zeros_after_a_pause`, with more files than refresh threads.

**Cost.** One local lookup for a fault in the last pages of a file whose size has just changed. A drop that gets no permit within 150 ms uses notifications. Not measured.
