# The size was wrong during a local save

Found by a model that did not write the code. `fstat` missed a truncation, and `sendfile` missed an append.

**Cause.** With a commit in flight, the writer could not tell whether newer attributes included it, and used its older
ones.

**Fix.** A stat, lookup or refresh with newer attributes waits for that commit. The C library does the same. An append
at an old kernel offset refreshes the size.

**Test.** `test_stat_during_local_saves_follows_a_truncation`, `test_kernel_size_includes_concurrent_appends`.

**Cost.** Such a call waits for one commit. Not measured.
