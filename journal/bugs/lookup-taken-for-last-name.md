# With leases, a lookup of an existing name gave ENOENT

Found by CI, twice, in `test_calls_through_moved_directories`. The test alone passed 120 of 120 runs.

**Symptom.** A legal `rename` through an open directory that another client had moved gave ENOENT. `mkdir` could give ENOENT too, and `unlink` ENOTDIR.

**Cause.** A busy mount [resumes a walk at its last name](../655-no-extra-requests-with-leases.md): it resolves the call's paths in its own nodes, and compares the result with the lookup.
A call shows only the inode at which a path starts. After a move that inode can have two nodes, and the mount took either. So the lookup of a rename's source, or of an earlier component, could match the last name.
The mount answered it from memory, as an absent target or as a file, and the kernel ended the call without the request in which the shard decides.

**Diagnosis.** The cause was read from the code, and a directed test confirmed it. Meanwhile the exerciser ran on a build that logged each request, at a load of over 150.
It failed in 2 of 2,928 seeds, both in this way. One was seed 7204 of the test, which then failed in 185 of 308 replays, and in none of 347 with the fix.

**Wrong guesses.** Temporary nodes, `S_DEAD` and the expected inode of the source were not involved. Neither pauses of the mount nor evictions of the kernel's entries reproduced it in 70 s.

**Fix.** A walk is resumed only at a name that no other component of the call has. The source of a rename may still share its name with the target, as in a move out of a temporary directory.
Memory answers that lookup only with a file that the mount has created there, and only if the presumed target has had no lookup.

**Rejected.** Requiring a single node for the start of a path. A component can also move between the kernel's use of it and the mount's resolution.

**Cost.** With leases, one more lookup for a call that repeats its last name, such as `mv a/x b/x`, unless the mount has just created the source or has leased the target's absence. Speed was not measured.

**Test.** `test_mount_repeated_names.py`. Its four cases with leases failed without the fix.
