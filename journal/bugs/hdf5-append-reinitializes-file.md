# HDF5's append mode erased another mount's datasets

**Found by:** a model that did not write the code, without any fault.

**Symptom:** two tasks opened one new file with h5py's mode "a", and retried while it was locked. 14 of 30 files lacked the first task's dataset.

**Cause:** HDF5 reads the size before its `flock(LOCK_NB)`, and initializes the file if that was zero. The holder's superblock was still buffered,
and the mount repeated a refused `flock` after 50 ms, by when the holder had saved and closed the file.

**Fix:** a write to an empty file under an exclusive `flock` is saved at once. The repeated request fails if the size has changed since the call began.
The repetition stays, because no request precedes the release of a lock by `munmap`. The same program then kept 30 of 30 files.

**Limit:** as on a local disk, a holder can still extend and close the file between HDF5's two calls. HDF5 then reports a truncated file, or initializes one that was empty:
3 of 950 files with the driver "stdio" under load, and 0 of 700 with the default driver. Refusing a free lock because of an earlier `fstat` would break other programs, so `test_size_from_before_a_flock_is_current` is an expected failure.
That interval includes the wait for [an announced close](d7-lock-outlives-close.md), which can take 50 ms.

**Cost:** one more save for each such file, and one more request for a repeated `flock` that succeeds. Not measured.

**Test:** `test_file_is_not_empty_after_a_write_under_an_exclusive_flock` and `test_refused_flock_does_not_succeed_after_a_resize`.

**Regression:** another such model found that the failure of the repeated request released a lock that another thread had just taken on the same descriptor. No release had it.
The request now succeeds if its owner has locked the file twice (`test_refused_flock_keeps_the_lock_of_another_thread`, which failed before).
