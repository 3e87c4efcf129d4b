# A daemon's mapping of its lock file removed its fence

Found by a model that did not write the code. No release had it.

**Symptom.** A daemon inherited a lock, then opened, mapped and closed that file. It could write after the loss of the lock.
With 900 locked files, each `read` also took 10 to 24 ms.

**Cause.** The mapping kept a handle without a descriptor, so the inherited descriptor counted as the daemon's own. Each request scanned all handles for each locked file.

**Fix.** A handle that has had a close does not count while the process maps the file. A process's handles are cached with its descriptors; that `read` took 0.3 to 3.4 ms under load.

**Open.** A process without a lock is still fenced if it has more descriptors of the file than opens (the case `duplicate` of `test_lost_lock_fences_and_marks_only_its_holders_changes`).

**Test.** The case `daemon-with-mapping` of `test_every_holder_of_a_lost_lock_is_fenced`. `test_read_does_not_list_the_handles_for_each_locked_file` counts the scans.
