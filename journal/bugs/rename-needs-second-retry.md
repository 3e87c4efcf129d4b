# A legal rename through a moved directory gives ESTALE (open)

Found by a model-run variant of `moved_directory_exerciser.py`, after [the fix of its ENOENT](lookup-taken-for-last-name.md). It made 40% of the renames go to the same name through another descriptor.
At a load of over 150, 6 of about 3,800 seeds gave ESTALE, five of them with 20 callers. The four that had a log of their requests showed two causes. The call changes nothing, and can be repeated.

| Case | Cause | Proposed fix, not built |
| --- | --- | --- |
| A rename to the same name through two nodes of its parent, whose retry waits for over 2 s | The [temporary node](rename-to-same-name-marks-directory-as-dead.md) invalidates the kernel's entry of the target. The kernel repeats that lookup, which then has no `Lookup::source` and returns the ordinary node. The retry is refused likewise once the mount no longer recognizes it | After a reply with that temporary node, the cycle detector keeps the source as the thread's last link |
| With leases, a path of a rename leads through a moved directory while the kernel's rename mutex is taken | The failed move of the node uses the walk's retry. The cycle check takes a lookup of that retry for the target of a leased source, and refuses it | Before a move for a possible rename, suspend directory caching, and set the thread's `unleased_end_time` |

**Tests.** `test_mount_rename_retries.py`, which is expected to fail.
