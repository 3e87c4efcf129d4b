# A rename into a removed descendant gave EINVAL

Found by a model-run check.

**Symptom.** Another client removes an open directory. A rename of its former ancestor to a name in it gave EINVAL. A local file system gives ENOENT.

**Cause.** The kernel did not know of the removal. FUSE turns the ENOENT of the target's lookup into a negative entry, and the kernel then found the cycle in its cached tree.

**Fix.** The permission check of the removed directory gets ENOENT if the caller's second path starts there. For a call that the mount cannot read, [the cycle check](rename-into-moved-directory.md)
answers the lookup with ESTALE, and that check of the retry gets the ENOENT. My first version had only this second part. It failed without leases, where the validation of the path had already used the retry.
A new node for the source would also have avoided the cycle, but would have detached the working directories and mounts in it.

**Tests.** `test_rename_into_a_removed_descendant_gives_enoent`, `test_uninspectable_rename_into_a_removed_descendant_gives_enoent`.

**Cost.** One retry of a call that fails anyway. An unknown call that has already used its retry keeps EINVAL, which POSIX allows because both errors apply.
