# Unexpected error numbers of a disk were taken for other conditions

Found by a model-run check of 0.5.0 on real processes.

- **Symptom.** A disk that failed all reads with ENODATA stayed healthy. One EPERM ended its whole server, and one EINTR did so with exit code 0.
- **Cause.** The file system used the error table of the mount, where ENODATA is a missing attribute and EINTR a request to stop. The server listed the codes that count as a failed disk.
- **Fix.** On an open file, each error but a lack of space is `kIo`. For a path, only the errors of path resolution keep their codes. EINTR is repeated. The server lists the configuration errors instead, and all others fail one disk. An immutable file opens for reading.
- **Test.** `test_disk_whose_reads_fail_with_a_medium_error_is_closed`, `test_error_of_one_disk_at_the_start_leaves_the_other_running`, `test_disk_serves_after_an_error_during_its_recovery`, `test_immutable_segment_is_served`.
- **Cost.** None. The simulated disks still return only EIO and ENOSPC; the table that was wrong is below their interface.
