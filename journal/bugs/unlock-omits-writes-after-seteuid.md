# An unlock omitted the writes of a thread that alternates between uids

Found by a model that did not write the code.

**Symptom.** A process took a lock as root, wrote another file after `seteuid`, and unlocked. From its second lock within 5 s on, the next holder read the old bytes on another mount.

**Cause.** [The list of a thread's descriptors](../800-fences-for-each-user.md) was cached for 5 s, and lacked a lock file that the thread had opened since.

**Fix.** A lock on a newer handle than all earlier locked ones invalidates these lists.

**Test.** `test_unlock_saves_writes_after_each_seteuid`.

**Cost.** After such a lock, each thread of another uid is inspected again at its next request. That was not measured.
