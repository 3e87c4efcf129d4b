# A daemon that had lost its lock was not fenced

Found by a model that did not write the code.

**Symptom.** A program took `flock`, forked, and the parent exited. After a pause of the mount, the child overwrote the next owner's file.

**Cause.** A fence was found through the caller's ancestors, and the exit had given the child another parent.

**First fixes, since removed.** An exit closes the locked descriptor before the children get their new parent. That close copies the fence to them. A write-back also
takes the fences of the last thread that read a page, because the thread that opened the file may have ended.

In a parent with several threads only the last to exit closes the descriptors, and the kernel may have reparented the children by then. Reading the
children of all its threads cannot find those. Their new parent is an ancestor, so the close also fences the ancestors' children that have the file open
and are not older than the exiting process. The case `sibling` builds that state with `CLONE_PARENT`.

The case `threads` still failed in 1 of 9 runs, and 6 of 700 such daemons were not fenced. Reading the code gave two races. With both fixed, all of 1,700 daemons were fenced; the fixes were not measured separately.

- A listing of `/proc/PID/task` can skip a thread while others end, and with it that thread's children. The search now repeats until two passes agree, at most 16 times.
- A reparented child can fork and exit before its parent's close has fenced it. A close now also passes on the fences of holders that are exiting or have ended.

**The remaining race.** 1 of 200 daemons still got no EIO. The search ran on another thread while the mount served requests, and a reparented child does not wait for its parent's close.
If the mount was paused before that search had ended, the child's write overtook it. `test_daemon_is_fenced_if_its_parent_exits_during_the_pause` forces that order, and fails with those fixes.

**Fix.** Nothing is tracked at a close. Each request carries the fences of the locked files that its process or an ancestor has open. The caller is
waiting for the reply, and an inherited descriptor precedes its first request, so no exit can hide it. If its descriptors cannot be read, a change carries all fences of the mount.

Giving all fences to every change needs no /proc at all. It was rejected again: one idle daemon with a lock would stop every writer after a pause.

**Test.** That test, `test_daemon_that_lost_an_inherited_lock_is_fenced` and `test_every_daemon_of_a_threaded_parent_is_fenced`.
All 4,000 daemons of 20 runs of the last were fenced, with five runs and four busy loops at a time on two CPUs.

**Cost.** A process that has inherited or duplicated any descriptor of the locked file is fenced too. While another process has a lock, the mount reads the descriptors of each caller and its ancestors once a second.
On a shared host, a one-byte write and read took 41 to 51 µs without such a lock, and 34 to 63 µs with one (three runs each).

**Open.** A write-back has no caller, so a daemon is missed if it inherited both the mapping and the lock from ended processes (the case `daemon` of `test_lost_lock_fences_and_marks_only_its_holders_changes`).
A search of the mappings of all processes fenced it in both of two runs. It was dropped: it stops when the budget is low, and the event loop would wait for any hung process of the host.
