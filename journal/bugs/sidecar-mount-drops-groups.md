# Callers outside the mount's PID namespace lost their supplementary groups

Found by a model that did not write the code.

**Symptom.** A member of a group got EACCES for its files, and `chmod` dropped the set-group-id bit.

**Cause.** The groups of thread 0 cannot be read, and the shard enforced an empty list.

**Failed attempt.** With `default_permissions`, such a request said that the kernel had checked the groups, and the shard accepted what the group's bits allowed.
A model that tested this read another user's file in 39 of 1,249 races with a `chmod`, most likely because the kernel checked an older reply's mode. That is worse
than the needless errors, so it was undone.

**Fix, in part.** `chmod` of a directory keeps the set-group-id bit if the kernel has kept it. The rest is open.

**Test.** `test_chmod_outside_the_pid_namespace_keeps_set_group_id`. `test_groups_count_outside_the_pid_namespace` is expected to fail.

**Cost.** None.
