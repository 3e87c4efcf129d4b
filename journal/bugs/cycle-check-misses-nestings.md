# Legal renames in moved directories still gave EINVAL, ENOTEMPTY or ESTALE

Found by `test_calls_through_moved_directories`, which was marked as expected to fail without a diagnosis. The causes were read from the code. The first three each got a test that failed every time.

| Symptom | Cause | Fix |
| --- | --- | --- |
| EINVAL | An open directory had once had the source's name. [The cycle check](rename-into-moved-directory.md) skipped a name with two nodes | It takes the node that the thread's lookup has returned |
| EINVAL | After the mount's own rename of such a name, neither node got the new parent, so the mount's tree lacked a nesting of the kernel's | The same |
| ENOTEMPTY | The target was checked by its name before its lookup. Another client had renamed that ancestor within its parent | It is checked after the lookup, by its inode |
| ESTALE with leases, after a pause of the mount | The retry was exempt from the guess of a leased source for 2 s. After that it was refused too | The retry ends with its own requests: the rename, or the request after the refused name |
| ESTALE, in 1 of 370 simulated seeds | The refusal of a path from memory, at the lookup of the source, had used the retry | If either name is a known directory, the path is validated during its walk, which has a retry of its own |

**Wrong guess.** The first report blamed leases and concurrent renames. The three tests need neither.

In 0.5.0, a mount with a user key also refused the retry without any pause, in 40% of the renames in a moved directory. That no longer showed after [the retry began to show its source](uninspectable-rename-after-move.md).

**Cost.** One more request for a rename of a name that the mount has not seen, if its target is a known directory or cannot be predicted. Speed was not measured.

**Tests.** `test_mount_outdated_cycles.py`, `test_calls_through_moved_directories`, and the simulated workload of moved working directories.
