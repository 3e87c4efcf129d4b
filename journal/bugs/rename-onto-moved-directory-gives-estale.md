# A rename onto a directory gave ESTALE without a fault

Found by a model-run check, before the release.

**Symptom.** Two processes on each of two mounts publish directories as `latest`, and archive `latest`. 17 of 3,962 renames gave ESTALE.

**Cause.** After the target had moved, the retry got a [temporary node](../731-names-decided-in-the-mount.md) only if the mount had no node of the new target. Another process of the mount often had made one, so a second move refused the retry too.

**Fix.** If the mount has a node, the retry reads one entry of the new target. An empty directory gets a temporary node. One with entries keeps its node, and if it moves too, the call gives ENOTEMPTY, which was its result at that read.
That costs two to three requests, only in such a retry. The same workload then gave no ESTALE in 5,048 renames.

**Rejected.** A temporary node for each directory that is not in use. The mount knows neither mount points nor, without aliases, working directories, and the kernel would invalidate the entry of a directory that then stays.

**Test.** `test_rename_onto_a_moving_directory_gives_no_estale`.
