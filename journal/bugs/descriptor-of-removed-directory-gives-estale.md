# Calls on the descriptor of a removed directory gave ESTALE after a `stat`

Found by a model-run check.

**Symptom.** A thread opens a directory and calls `stat` on its path, and another process removes it. The thread's next `fchdir`, `fchmod`, `fchown`, `futimens` or call on extended attributes gave ESTALE.

**Cause.** The mount took the thread's last lookup, of any earlier call, as proof of a path walk that the kernel would repeat. Linux repeats no call on a descriptor.

**Fix.** `find_removed_directory` asks the inspector whether the call has a descriptor, as it did for `fstat`. That costs one read of /proc before such an ESTALE.

**Test.** `test_descriptor_of_a_removed_directory_is_usable_after_a_stat`.

**Without access to the caller** the first call still gave ESTALE. An unknown call now counts as one on a descriptor while the directory is open on this mount. If it has a path
after all, it acts on the directory that its lookup found, as in the same race on a local file system. The test is `test_uninspectable_caller_uses_the_descriptor_of_a_removed_directory`.

**Remaining.** Linux does not report an `O_PATH` open, so an unknown `fstat` or `fchdir` on such a descriptor still gets ESTALE once.
