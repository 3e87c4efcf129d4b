# Moves of a directory's node that no request confirms

`getcwd` and `..` follow another client's move only if the kernel moves its entry ([journal 260](260-directory-nodes.md)). Three expected failures showed cases in which it never did.
A model-run check had found them. Writing more cases showed that a failed `open` of the new path was a fourth.

| First use of the new path | Cause | Now |
| --- | --- | --- |
| A call that the kernel is repeating, because the mount had cached another directory under that name | A retry would not survive a failed move, so it got a second node, which stayed | A known call that keeps no directory gets a temporary node. The next lookup makes the move |
| An `open` that ends in EISDIR or EEXIST | The kernel moved the node, but no request followed to show that. The node stayed unusable, and the next lookup invalidated its entry | A temporary node |
| An `O_PATH` open | The same. A temporary node would give a later `fchdir` a detached directory | The lookup gets ESTALE, and a helper thread looks the name up before the retry, as for [an outdated cycle](bugs/rename-into-moved-directory.md) |

Rejected for `O_PATH`: taking the end of the thread's call as the confirmation. The thread's next call can send its request first, and that looks like the retry after a failed move.

**Cost.** Only the lookup of a moved directory changes. It always reads the caller's path, and an `O_PATH` open takes three path walks instead of one. Speed was not measured.

## What stays

- `getcwd` (fs/d_path.c) builds its result from the cached entries under the RCU lock, and calls no file system. `follow_dotdot` (fs/namei.c) takes the cached parent.
  So nothing changes before the new path is looked up, and FUSE has no notification that moves an entry.
- That lookup's move is `__d_unalias` (fs/dcache.c). It only tries the rename mutex and the lock of the earlier parent, and gives ESTALE otherwise. `mkdir`, `link` and `symlink` return that error.
  A rename between two directories holds the mutex itself. So an unknown call must not get the move.
- An unknown call cannot get a temporary node either. If it is a `chdir`, the later move would invalidate the new working directory, whose `getcwd` would then fail.
- A second node also still results from the last name of a rename, and from a repeated rename, `chdir` or open of a directory.
- Six threads that open a directory with `O_PATH` can still get ESTALE while another client moves it continuously and this mount renames. With `RIDGE_TEST_MOUNT_MODE=leases`,
  `test_o_path_open_of_a_moving_directory_gives_no_estale` failed in 40 of 48 runs before the change, and in 8 of 48 after it. It is not diagnosed.
  My guess: the kernel applies the reply to a retry only after another thread has moved the same node elsewhere.

**Tests.** `test_mount_parent_after_move.py`. Ten of its cases fail without the change.
