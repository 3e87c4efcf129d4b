# A directory's owner restored a device node that root had removed

Found by a model-run check, on real processes.

- **Symptom.** On a mount with `dev`, the user then opened the device. A hard link to the same node was refused.
- **Cause.** The rule for a restore ignored the file type.
- **Fix.** Only root restores a device node. Only root and the owner restore a FIFO or socket, because no shard knows whether it is still in use.
- **Test.** `TrashPermissions.OnlyRootRestoresDevicesAndOnlyTheOwnerFifosAndSockets`.
