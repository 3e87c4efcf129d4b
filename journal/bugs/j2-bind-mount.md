# `rm` of a path in a bind mount removed another file

**Found by:** a model that did not write the code.

**Symptom:** a container had bound a directory of a mount with a user key. Another client renamed that directory and made a new one.
`ridge rm` in the container removed the new directory's file.

**Cause:** a user key cannot ask for the path of an inode, so the command took the kernel's name of the bind mount's root. It
compared only two local paths, which are equal in a bind mount.

**Fix:** the command resolves that path in the store, and refuses the operand unless it leads to the same inode.

**Test:** `test_path_in_bind_mount_of_a_user_key`, which failed before.

**Cost:** none for most commands, which resolve and cache the same directory anyway.
