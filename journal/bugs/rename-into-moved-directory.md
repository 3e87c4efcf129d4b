# A valid rename into a moved directory gives EINVAL

Found by a model that did not write the code. It is open.

**Symptom.** Another mount moves the working directory out of its parent. `rename` of that parent to a relative name then fails.

**Cause.** The kernel checks for a cycle in its cached tree, and sends no RENAME. It moves a directory only when the new path is looked up.

**Attempt.** When a directory's getattr showed a new parent, a helper thread looked up its new path before the reply. The test passed with `default_permissions`, and failed without,
where the kernel sends no getattr. A move of an ancestor does not show in that reply either. It was dropped: the getattr can come under the locks that the lookup needs, so the wait must have a timeout,
and an outage on that path would occupy the threads that refresh open files.

A complete fix needs a recall for each move of a directory that a mount references.

**Test.** `test_former_parent_moves_into_a_working_directory`, expected to fail.
