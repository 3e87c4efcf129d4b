# A remount in another mount namespace did not fence a lock holder

Found by a model-run check of [the fix for unrelated containers](lost-lock-fences-another-container.md), before its release.

**Symptom.** The mount ran in a container with a shared volume at its mount point. After a restart of that container, a former holder on the host overwrote the next holder's data.

**Cause.** A mount's scope described the mount that contains its path, and passed over the mounts that it covers. The volume, through which it propagates, is such a mount.

**Fix.** A mount that covers a shared or slave mount has no scope, so it is related to all mounts at its path.

**Test.** `test_restart_of_a_container_with_a_volume_at_the_mount_point_fences_a_holder`.

**A second case.** A holder ran in a private copy of the mount's namespace, and a new mount there repaired its path. The scopes ignored that a new namespace copies the existing mounts.
A mount now drops its scope at the first lock request from another namespace (`test_remount_in_a_copied_namespace_fences_a_holder`).

**What stays.** A holder that changes its namespace after the lock request, and a parent mount that becomes shared between the two mounts. 0.5.0 fenced both.

**Cost.** A mount without a scope shares its lost locks with all containers at its path, as in 0.5.0. A mount with one calls `stat` for each lock request.
