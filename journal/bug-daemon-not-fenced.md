# A daemon that had lost its lock was not fenced

Found by a model that did not write the code.

**Symptom.** A program took `flock`, forked, and the parent exited. After a pause of the mount, the child overwrote the next owner's file.

**Cause.** A fence was found through the caller's ancestors, and the exit had given the child another parent.

**Fix.** An exit closes the locked descriptor before the children get their new parent. That close copies the fence to them. A write-back also
takes the fences of the last thread that read a page, because the thread that opened the file may have ended.

In a parent with several threads only the last to exit closes the descriptors, and the kernel may have reparented the children by then. Reading the
children of all its threads cannot find those. Their new parent is an ancestor, so the close also fences the ancestors' children that have the file open
and are not older than the exiting process. No test has hit this race. The case `sibling` builds its state with `CLONE_PARENT`.

**Test.** `test_daemon_that_lost_an_inherited_lock_is_fenced`.

**Cost.** A close of a descriptor with a `flock` or OFD lock reads /proc, and at an exit one file for each child of an ancestor. Not measured.
