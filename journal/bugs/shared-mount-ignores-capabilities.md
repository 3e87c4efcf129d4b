# A shared mount ignored Linux capabilities

Found by a model that did not write the code.

**Symptom.** Root of a rootless container got EPERM from `chown`, and a user with CAP_DAC_READ_SEARCH got EACCES. A write by root without CAP_FSETID kept the set-id bits.

**Cause.** The shard repeats the kernel's checks, and took only uid 0 for privileged.

**Fix.** With `default_permissions`, a request carries the caller's five file capabilities and the id ranges of its user namespace. The shard applies them to the inode in its transaction.
A user key's are ignored. `is_prechecked` was rejected: any user can get capabilities in a new namespace, and the kernel does not check a file that a CREATE finds.
For root without CAP_FSETID, the mount clears the set-id bits that it knows of.

**Open.** A caller outside the mount's PID namespace has thread id 0, and FUSE sends no capabilities.

**Test.** `test_mount_capabilities.py`, `PermissionRules.LinuxCapabilityCoversOnlyMappedOwners`.

**Cost.** One `capget` for each request of a user other than root, and two reads of /proc if it has such capabilities. The wire format of credentials has changed.
