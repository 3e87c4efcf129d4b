# A mount relayed the commands of an older program after the finalization

Found by a model that did not write the code.

**Symptom.** After `upgrade finalize`, a user without a key ran `ridge` 0.5.0 in a newer mount. `rm -r` and `trash purge` failed with "malformed message", and other changes ran.

**Cause.** Servers check the version in each handshake, but they see only the mount's. The mount's own server for commands checked none.

**Fix.** It requires the cluster's version, so the command fails at its start with both versions. A command that is already running at the finalization is not closed.

**Test.** `test_mount_refuses_an_older_command_without_a_key`.
