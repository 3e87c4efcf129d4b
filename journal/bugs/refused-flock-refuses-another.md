# A refused `flock` made another one fail

Found by a model-run check of recorded calls.

**Symptom.** `flock(LOCK_NB)` gave EWOULDBLOCK although no call had got the lock.

**Cause.** [The retry of a refused request](hdf5-append-reinitializes-file.md) took the lock, compared the file's size, and released the lock if that had changed.

**Fix.** The mount tests for a conflict and compares the size first. A lock that it then gets is never undone, so `undo_flock` is gone.
A resize between that check and the request goes unnoticed, like one just before the first request.

**Test.** `test_refused_flock_does_not_refuse_another_request`.

**Cost.** A retry that succeeds takes one more read. One that fails no longer sends a mutation.
