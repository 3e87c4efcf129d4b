# Callers outside the mount's PID namespace lost their supplementary groups

Found by a model that did not write the code.

**Symptom.** A member of a group got EACCES for its files, and `chmod` dropped the set-group-id bit.

**Cause.** The groups of thread 0 cannot be read, and the shard enforced an empty list.

**Fix.** With `default_permissions`, such a request says that the kernel has checked the groups. The shard then accepts what either the group's or the others' bits allow.
The flag is not used where the kernel checks nothing: for a file that a create finds, and for the queries of `ridge` commands.

**Test.** `test_groups_count_outside_the_pid_namespace`.

**Cost.** Such a caller's membership is checked against the kernel's attributes, so a call that overlaps a `chgrp` can use the earlier group. A create that needs a supplementary group takes two requests.
