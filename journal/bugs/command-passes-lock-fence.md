# Commands without a key passed the fence of a lost lock

Found by a model-run check.

**Symptom.** A script that had lost its lock removed the file of the next holder with `ridge rm`.

**Cause.** The command has its own session, so its mutations carried none of the fences of the mount.

**Fix.** The mount adds its fences to each forwarded mutation ([770](../770-command-view.md)). That alone did not fix the first reproduction: it ran as root, so the command read the key of the mount and used no channel. Such a command now asks the mount before it starts. A later loss was [fixed afterwards](running-command-passes-lock-fence.md).

**Cost.** While the mount has a lock, it decodes and encodes each such request.

**Test.** `test_lost_lock_fences_commands`.
