# A remount in another mount namespace did not fence a lock holder

Found by a model-run check of [the fix for unrelated containers](lost-lock-fences-another-container.md), before its release.

**Symptom.** The mount ran in a container with a shared volume at its mount point. After a restart of that container, a former holder on the host overwrote the next holder's data.

**Cause.** A mount's scope described the mount that contains its path, and passed over the mounts that it covers. The volume, through which it propagates, is such a mount.

**Fix.** A mount that covers a shared or slave mount has no scope, so it is related to all mounts at its path.

**Test.** `test_restart_of_a_container_with_a_volume_at_the_mount_point_fences_a_holder`.

**Cost.** Containers with such a volume at the same path share their lost locks, as in 0.5.0.
