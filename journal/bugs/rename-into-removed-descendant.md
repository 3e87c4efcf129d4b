# A rename into a removed descendant gave EINVAL

Found by a model-run check.

**Symptom.** Another client removes an open directory. A rename of its former ancestor to a name in it gave EINVAL. A local file system gives ENOENT.

**Cause.** The kernel did not know of the removal. FUSE turns the ENOENT of the target's lookup into a negative entry, and the kernel then found the cycle in its cached tree.

**Fix.** [The cycle check](rename-into-moved-directory.md) already fetched that directory. If it is removed, the lookup gets ESTALE, and the retry's permission check of the directory gets ENOENT.
A new node for the source would also have avoided the cycle, but would have detached the working directories and mounts in it.

**Test.** `test_rename_into_a_removed_descendant_gives_enoent`.

**Cost.** One retry of a call that fails anyway. A call that has already used its retry keeps EINVAL, which POSIX allows because both errors apply.
