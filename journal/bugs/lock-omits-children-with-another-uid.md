# A lock omitted the writes of its holder's children with another uid

Found by a model that did not write the code, before the release of [fences for each user](../800-fences-for-each-user.md).

**Symptom.** Under `flock FILE su USER` or `sudo`, the next holder read old bytes after the unlock. After a lost lock, also across a remount,
the child overwrote the next holder's data. An unlock also omitted mapped stores if root had opened the file.

**Cause.** A lock covered another uid only if the mount saw the inherited descriptor. That misses a child that closes it, a uid that has opened the file too, and each remount.

**Fix.** A process changes its uid only through root. So root's locks cover the changes of all uids, and all locks cover root's changes and mappings. Reads are fenced as before.

**Test.** `test_mount_lock_users.py`, `test_restart_fences_a_child_of_root_with_another_uid`, `test_lost_lock_fences_commands`,
`LockFencing.LockOfRootFencesTheChangesOfAllUsers` and `LockFencing.LockOfAnyUserFencesTheChangesOfRoot`.

**Cost.** Root and each user again share lost locks and waiting saves, as in 0.5.0.

**What stayed.** [A third uid](lock-omits-a-third-uid.md), as in `flock FILE sudo -u OTHER`.
