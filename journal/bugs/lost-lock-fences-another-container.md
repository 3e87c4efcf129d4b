# A lost lock fences the mount of another container

Found by a model-run check of the released programs. It is open: its fix was withdrawn before the release.

**Symptom.** Each change gives EIO on a mount whose processes have taken no lock.

**Cause.** A mount takes over the locks of all mounts with its boot id and path.

**The withdrawn fix.** A mount's identity also had a scope: its mount namespace, and the device and propagation type of the mount that contains its mount point.
Two mounts in different namespaces were related only if one could propagate to the other. That [let a former holder overwrite data](remount-in-another-namespace.md), which is worse than EIO.

**Why no scope is enough.** The question is whether a holder can ever reach the later mount. `unshare`, `setns` and `mount --make-shared` change the answer at any time,
and send no request to either mount. The earlier mount's process may also have ended, so nothing can update its record.

**Test.** `test_lost_lock_does_not_fence_the_mount_of_another_container` is expected to fail.

**Workaround.** Mount at a different path in each container.
