# Another process's write through a shared description hid the holder's write

Found by a model that did not write the code.

**Symptom.** A worker wrote an inherited descriptor under a lock, its parent wrote another byte, and the worker unlocked. The next holder read the old bytes.

**Cause.** Each write replaced the fences of its handle, and the unlock saved only the handles that had its fence. By reading, a concurrent
copy or write-back could also replace the fences of a write that was waiting for buffer space.

**Fix.** The unlock checks the fences of the buffered writes. The fences of concurrent requests on one handle accumulate.

**Test.** `test_unlock_saves_a_write_through_a_shared_description`, and `LockFencing.ConcurrentChangeRemovesNoFence`.

**Cost.** None known.
