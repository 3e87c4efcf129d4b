# A disk that hung while it was idle stayed healthy

Found by a model that did not write the code.

- **Symptom.** All waits exited with 0, and stopping another server made files unreadable.
- **Cause.** Only operations with a scheduler permit counted towards `disk_timeout`, and the probe had none.
- **Fix.** The probe and scrub's state files take a permit.
- **Test.** `StorageMembership.IdleDiskThatHangsGoesDown`.
