# A late RELEASE removed the lock of the next open

Found by a model that did not write the code.

**Symptom.** Two hosts held one exclusive `flock` or OFD lock, and lost saved updates, while another process wrote back a mapping.

**Cause.** The kernel's owner id is the address of the open file description. RELEASE waits in the background queue, so the next open
reused the address and took the lock as the same owner. The RELEASE then unlocked that owner.

**Fix.** `LockTable` assigns each locked range to the handle that locked it last, and a RELEASE unlocks only its own ranges. Using the
handle as the owner would work for `flock` only: FUSE does not tell an OFD lock from a POSIX lock, whose owner spans handles.

**Test.** `test_late_release_keeps_the_lock_of_the_next_open` holds RELEASE back through `max_background`.

**Cost.** The lock requests of one owner on one file run in series. Not measured.
