# A legal rename through a moved directory gave ESTALE

Found by a model-run variant of `moved_directory_exerciser.py`, after [the fix of its ENOENT](lookup-taken-for-last-name.md). It made 40% of the renames go to the same name through another descriptor.
At a load of over 150, 6 of about 3,800 seeds gave ESTALE, five of them with 20 callers. The four that had a log of their requests showed two causes. The call changed nothing, and could be repeated.

| Case | Cause | Fix |
| --- | --- | --- |
| A rename to the same name through two nodes of its parent, whose retry waits for over 2 s | The [temporary node](rename-to-same-name-marks-directory-as-dead.md) invalidates the kernel's entry of the target. The kernel repeats that lookup, which then had no `Lookup::source` and returned the ordinary node. The retry was refused likewise once the mount no longer recognized it | After a reply with that temporary node, the cycle detector keeps the source as the thread's last link |
| With leases, a path of a rename leads through a moved directory while the kernel's rename mutex is taken | The failed move of the node uses the walk's retry. The cycle check took a lookup of that retry for the target of a leased source, and refused it | A failed move starts a retry in the cycle detector, as a refusal does. It ends with the request after the lookup of the moved directory |

**Rejected.** Suspending directory caching before the move, and ignoring leased sources until that suspension ends. A pause of the mount outlasts it.

**Cost.** With leases, a move that the kernel has not made suspends directory caching for 2 s. Speed was not measured.

**Tests.** `test_mount_rename_retries.py`.
