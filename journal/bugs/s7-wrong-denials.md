# Wrong denials after a directory changed

**Found by:** A model that did not write the code.

**Symptom:** With a user key, an open file gave ESTALE once its directory was removed, and a moved directory EACCES. With `default_permissions`, a directory's new owner got EPERM.

**Cause:** The ancestor check needed the removed directory, and took a partitioned directory's parent from its cache. The mount filled lookup replies from old attributes.

**Fix:** An open returns a capability, which the shard accepts instead of a removed directory. The table of open files is no such proof, because clients report it themselves. A denial is confirmed without any cached read. The mount no longer caches directory attributes (2064d41).

**Tests:** `tests/integration/mount/test_mount_removed_names.py`, and `UserKeyReachesADirectoryThatLeftAPrivateOne`.

**Cost:** One AES block for each open with a user key. Not measured.
