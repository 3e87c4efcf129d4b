# The event loop read /proc/TID/stat of a thread in execve

A lead from a model that did not write the code. No hang was seen.

**Symptom.** strace showed the read inside the `execve` of a child that had inherited a file with a `flock`.

**Cause.** In Linux 6.1.197, `do_task_stat` takes `exec_update_lock`. That release closes descriptors before `execve` takes the lock, but older ones
[do so under it](../343-linux-6-1-in-full.md). A kernel with both properties would deadlock the mount. Whether one was released was not determined.

**Fix.** The event loop reads a thread's state from `/proc/TID/status`, which takes no such lock. An exiting thread has no `VmSize` there.

**Test.** `test_close_of_a_locked_file_does_not_read_the_stat_file` watches which file is opened.

**Cost.** None measured.
