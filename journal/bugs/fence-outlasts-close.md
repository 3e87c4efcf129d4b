# The fence of a lost lock outlasted its close

Found by a model that did not write the code. No release had it.

**Symptom.** Just after the `close` of a lost `flock`, a create or read gave EIO, and a page fault SIGBUS.

**Cause.** `close` does not wait for the RELEASE, which ends the fence only after it has written all dirty pages back.

**Fix.** From the RELEASE on, the lock fences only write-backs and the requests of ended threads. The first attempt missed the time during the unlock request.

**Open.** A store during that write-back fails, because the mount cannot tell it from one before the close.

**Test.** `test_fence_ends_with_the_close_of_a_lost_lock`.
