# A remount in another mount namespace did not fence a lock holder

Found by a model-run check of [the fix for unrelated containers](lost-lock-fences-another-container.md), before its release. 0.5.0 does not have it.

**Symptom.** A former holder overwrote the next holder's data, through a new mount at its path.

**Cause.** The new mount took over no locks if the recorded scopes of the two mounts showed no propagation. That was wrong in four cases:

| Case | What the scope missed |
| --- | --- |
| A container with a shared volume at the mount point restarts | The covered mount decides the propagation |
| The holder locks in a private copy of the namespace, and a new mount there repairs its path | A new namespace copies the existing mounts |
| The same, but the holder unshares after its lock request | The mount gets no request at `unshare` |
| The parent mount becomes shared between the two mounts | The recorded flags are outdated |

**Failed attempt.** Two special cases dropped the scope: for a mount that covers a shared one, and at a lock request from another namespace. They fixed only the first two rows.

**Fix.** Scopes are removed. All mounts of one host and path share their lost locks, as in 0.5.0.

**Tests.** `test_restart_of_a_container_with_a_volume_at_the_mount_point_fences_a_holder`, `test_remount_in_a_copied_namespace_fences_a_holder` and `test_remount_after_the_parent_mount_becomes_shared_fences_a_holder`.

**Cost.** A lost lock fences the mounts of unrelated containers at that path again.
