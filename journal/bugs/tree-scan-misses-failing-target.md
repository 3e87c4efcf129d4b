# The scan of `resync wait DIRECTORY` missed the files of a target that failed meanwhile

Found by simulation seed 9520967 at d1f5ac5b (`unsafe answer of resync wait DIRECTORY`), the first failure in over 20,000 seeds.

**Symptom.** The wait listed the single-copy files of a tree, but not four files that had lost their redundancy with a
dead server. The command exited with 3 and an incomplete list. It would not have exited with 0: if no file failed, it
compares the target states afterwards and repeats the wait.

**Cause.** A shard scans its resync queue first and the targets that are down last. A target was down when the scan
began, and was declared failed between these phases. That moved its files into the queue, and removed the target from
the last phase, because `mark_targets_down` leaves a failed target as it is.

**Fix.** The request's `down_target_ids` count as down throughout the scan, as the request's definition already said.
The index of a failed target has a chunk until its blob is replaced.

**Test.** `DirectoryWait.ScanListsTheFilesOfADownTargetThatFailsMeanwhile`. The checker was right and is unchanged.

**Cost.** A scan that overlaps such a failure reads that target's files, as it would have without the failure.

**Limit.** If a file fails, the command does not repeat the wait. So its list can still omit the files of a server that
[has just stopped](failed-wait-omits-stopped-servers.md).
