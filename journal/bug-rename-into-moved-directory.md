# A valid rename into a moved directory gives EINVAL

Found by a model that did not write the code. It is open.

**Symptom.** Another mount moves the working directory out of its parent. `rename` of that parent to a relative name then fails.

**Cause.** The kernel checks for a cycle in its cached tree, and sends no RENAME. It moves a directory only when the new path is looked up.

**Possible fix, not attempted.** A recall for each move of a directory that a mount references. That would also give the kernel the new owner of an open directory.

**Test.** `test_former_parent_moves_into_a_working_directory`, expected to fail.
