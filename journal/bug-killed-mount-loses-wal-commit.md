# A killed mount lost SQLite's last WAL commit

Found by a model that did not write the code.

**Symptom.** After SIGKILL and a prompt restart of the mount, 12 of 30 databases lacked a confirmed commit, without an error.

**Cause.** The commit's unlock saves the `-shm` file, and SQLite ignores its failure. Only the first opener rebuilds that file from the log.
The killed mount's shared lock lasts for 30 s, so no new process counted as the first. After a wait of 40 s the commit was there.

**Fix.** The next mount at that path knows [which files were locked](bug-restart-leaves-holder-unfenced.md). Its `F_GETLK` on them waits until the conflict has ended.

**Cost.** If the holder is alive on another client, that call waits until 40 s after the mount's start.

**Open.** Other mounts cannot tell that lock from a live one. By reading, a failover can also keep it beyond those 40 s.

**Test.** `test_commit_survives_a_kill_and_restart_of_the_mount`.
