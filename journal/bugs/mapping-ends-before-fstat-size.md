# A mapping ended before the size that fstat had returned

Found by a tester that did not write the code. While another mount appended, 7 of 4,295 mapped reads of the last byte gave SIGBUS,
and 48 of 12,684 `sendfile` calls returned 0.

**Cause.** The kernel gives the caller the size in a getattr reply, but does not store it if the inode has changed since the request
started. Only `lseek` was protected against that. On one mount, `fstat` also showed a write that had not raised the kernel's size yet.

**Fix.** A getattr of an open file refreshes the kernel's size, unless all replies since the last refresh agree with it. The reply to
another thread's write does not count as agreeing, because that thread may not have run yet.

**Test.** `test_kernel_has_the_size_that_fstat_returned`.

**Cost.** One refresh for a `stat` of an open file that another thread or client has resized. Not measured. The wait ends after
10 s, because the caller may hold a lock that the refresh needs. The size can be old after that.
