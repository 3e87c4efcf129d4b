# Failed saves that were neither reported nor marked

Found by a model that did not write the code.

**Symptom.** The file kept its old bytes without any error when the writer was killed in `fsync`, had a user key that lost write permission,
ran outside the mount's PID namespace, or left the close to Python's finalizer.

**Cause.** An error counted as reported once it was returned, also if nobody could receive it. The shard refused the mark of the user key for the
same reason as its save.

**Fix.** A killed `fsync` is cancelled before it reports. A close from outside the PID namespace is no report. Python's finalizers and the C++
destructor call the new `ridge_stop_reporting`. A user key gets a capability when it opens a file for writing, so its save now succeeds, as on a local
disk. Allowing only the mark would have let it destroy what it could not write.

**Test.** `test_mount_failure_reports.py`, `api/test_finalizers.py`.

**Cost.** Outside the PID namespace, a failure that only `close` returned is marked too. A modified client can keep the capability until its key is revoked.
