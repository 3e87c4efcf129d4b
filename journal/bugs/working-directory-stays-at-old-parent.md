# `getcwd` and `..` stayed old after a move, and failed after the mount's own rename

Found by a model-run check.

| Symptom | Cause | Fix |
| --- | --- | --- |
| If the first use of a moved directory's new path was `mkdir` or `access`, its working directories never followed | The mount let the kernel move its node only in four system calls. Any other got a second node, which stayed | Each known call moves it for a name that is not its last. For a last name that cannot, it gets a temporary node, so the next lookup moves the real one |
| After the mount's own rename, `getcwd` gave ENOENT, and mounts below were detached | An open directory had once had the same name, so the mount did not know which node the kernel had moved | [The thread's lookup](../731-names-decided-in-the-mount.md) tells it |

**Cost.** One more inspection of the caller, only for the lookup of a moved directory.

**Remaining.** [Journal 865](../865-moves-that-no-request-confirms.md) closes three more cases, and lists the rest.

**Tests.** `test_mount_parent_after_move.py`, `test_own_rename_keeps_a_working_directory_whose_name_was_reused`.
