# A disk that was unmounted or erased stayed healthy

Found by a model that did not write the code, in the fix of B5.

- **Symptom.** All waits exited with 0, and one more loss made files unreadable. The server wrote a superblock and segments into the bare mount point.
- **Cause.** The probe opened the superblock by path, and counted only EIO as a failure.
- **Fix.** A directory with neither the target's `lock` file nor its superblock counts as a dead disk. The probe, the rewrite of the superblock and the creation of a segment check that.
  The superblock alone cannot be the evidence, because scrub restores a deleted one.
- **Failed attempt.** Checking only the `lock` file closed intact targets after `find -empty -delete`, as another tester found
  (`test_deleted_lock_file_does_not_close_the_target`).
- **Test.** `test_absent_target_directory_does_not_count_and_stays_empty`.
- **Cost.** One more `open` for each probe and each new segment.
