# A daemon that had lost its lock was not fenced

Found by a model that did not write the code.

**Symptom.** A program took `flock`, forked, and the parent exited. After a pause of the mount, the child overwrote the next owner's file.

**Cause.** A fence was found through the caller's ancestors, and the exit had given the child another parent.

**Fix.** An exit closes the locked descriptor before the children get their new parent. That close copies the fence to them. A write-back also
takes the fences of the last thread that read a page, because the thread that opened the file may have ended.

**Open.** In a parent with several threads only the last to exit closes the descriptors, and the kernel may have reparented the children by then.
The attempt, to read the children of all its threads, cannot find those. This race is known from reading only: the test has not hit it.

**Test.** `test_daemon_that_lost_an_inherited_lock_is_fenced`, whose case `threads` may fail.

**Cost.** A close of a descriptor with a `flock` or OFD lock reads /proc. Not measured.
