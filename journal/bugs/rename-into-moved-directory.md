# A valid rename into a moved directory gave EINVAL

Found by a model that did not write the code.

**Symptom.** Another mount moves the working directory out of its parent. `rename` of that parent to a relative name then failed with EINVAL, and `rename` of a relative name over it with ENOTEMPTY.

**Cause.** `do_renameat2` (Linux 6.12, fs/namei.c:5171 to 5221) finds the cycle in its cached tree, and sends no RENAME. It moves a directory only when the new path is looked up.

| Option | Verdict |
| --- | --- |
| A helper thread looks up the new path when a directory's getattr shows a new parent | Built and dropped. The getattr can come under the locks that the lookup needs, and does not show the move of an ancestor |
| A recall for each move of a directory that a mount references | Not needed: the kernel always looks up the target before it compares |
| A new node for the ancestor, so that the comparison fails | It detaches the mounts below the ancestor, and `getcwd` in it fails. It is only the fallback |
| ESTALE for the target, and a correction before the retry takes its locks (built) | The kernel's tree is right afterwards |

**Fix.** `RenameCycleDetector` makes the kernel's comparison on `DirectoryNodes` when the lookup of the target arrives. Only if it finds a cycle does it ask the shards for the real ancestors.
If those have no cycle, the lookup gets ESTALE. The first getattr of the retry holds no lock, and waits while a helper thread looks up the real path, which moves the nodes.
The ancestor gets a new node if that fails: the new path already has another node, the kernel's rename mutex is taken, or the mount has a user key, which may not ask for a path.

With leases the kernel can omit the lookup of the source. So each ancestor with a leased name counts as a possible source, unless leases confirm the parents below it.

My first version refused the lookup after any move between the two directories. If the cycle was real, the fallback then detached the source of a rename that had to fail.

**Cost.** Without leases, no request unless the kernel would have failed the call. With leases, a rename below such an ancestor asks for the directories whose leases it lacks. Speed was not measured.

**Leased sources.** Two more cases repeated with `-o leases`. A rename over the former ancestor of the source's directory gave ENOTEMPTY in 23 of 24 calls, because the kernel sent no lookup
of the source. So each directory with a leased name below the target now counts as the source's. And a rename whose node the kernel could not move gave ESTALE, because only its retry
showed which ancestor was the source. The fallback now takes that name from the call. 1,014 renames beside continuous moves, with and without leases, gave no ESTALE, nor did a changed path of the source: the walk to a parent has its own retry.

That needed access to the caller, so [the retry now shows the source](uninspectable-rename-after-move.md).

**Tests.** `tests/integration/mount/test_mount_kernel_checks.py`. The planted bugs are `outdated-cycle-not-detected` and `cycle-check-ignores-leased-source`.
