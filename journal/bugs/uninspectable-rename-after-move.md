# Without access to the caller, `rename` and `mkdir` in a moved directory gave ESTALE

Found by a model that did not write the code. The new tests showed the `mkdir`, and the rename over the former ancestor.

**Symptom.** With leases, another client moves an open directory out of its parent, and this mount has a second node at the new path. A rename between the directory and its former ancestor gave ESTALE.
So did a `mkdir` in it.

**Cause.** The kernel omits the lookup of a leased source, so [the cycle check](rename-into-moved-directory.md) guessed, and read the caller's system call to confirm both guesses.

| Unknown | Earlier | Now |
| --- | --- | --- |
| Which ancestor needs a new node | The name in the caller's memory. Without it, the retry got ESTALE too | The retry shows it. Each lookup follows the permission check of its own directory, except that of a rename's source, which follows the check of the target's directory |
| Whether the call is a rename | An unknown call counted as one, and `mkdir` does not retry | A rename between two directories holds the kernel's rename mutex. If a [helper thread](owner-of-unreachable-directory.md) gets that mutex, the call is none |

A thread's guesses also stayed off for ever after one correction, so by the code its next rename of a leased name gave EINVAL. They are now off for the 2 s in which the mount leases no name.

Leasing no names to such callers would also have worked. It costs a request for each name of each path, and does not cover a name that was leased to another caller.

**Cost.** Only below a directory whose move the kernel has not followed: an unknown rename waits for a second, and other unknown lookups wait for the helper thread.

**Remaining.** Such a `mkdir` still gets ESTALE if another thread's rename holds the mutex for that whole second, as one into the same directory can.

**Tests.** `test_uninspectable_rename_follows_a_move`, `test_uninspectable_mkdir_follows_a_move`. The mount simulation has no working directories, so it has no planted bug for this.
