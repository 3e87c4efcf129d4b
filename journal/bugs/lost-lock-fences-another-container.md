# A lost lock fenced the mount of another container

Found by a model-run check of the released programs.

**Symptom.** Each change gave EIO on a mount whose processes had taken no lock.

**Cause.** A mount took over the locks of all mounts with its boot id and path.

**Fix.** A mount's identity also has its mount namespace, and the device and propagation type of the mount that contains its mount point. Two mounts in different namespaces are
related only if one can propagate to the other. The namespace alone would be wrong: a restarted container that exports its mount has a new one.
Peer group numbers cannot be compared, because mountinfo omits the masters of a master. Before format version 6, all mounts at a path stay related.

**Test.** `test_lost_lock_fences_only_containers_that_share_the_mount_point`.

**Cost.** One read of mountinfo at the start. A holder is no longer fenced if it enters an unrelated mount namespace, and uses another mount at the same path there.
