# A killed mount lost SQLite's last WAL commit

Found by a model that did not write the code.

**Symptom.** After SIGKILL and a prompt restart of the mount, 12 of 30 databases lacked a confirmed commit, without an error.

**Cause.** The commit's unlock saves the `-shm` file, and SQLite ignores its failure. Only the first opener rebuilds that file from the log.
The killed mount's shared lock lasts for 30 s, so no new process counted as the first. After a wait of 40 s the commit was there.

LMDB infers the same from a failed `F_SETLK`. It lost its last commit after a plain kill of its idle mount (one run), and keeps it now.

**Fix.** `F_GETLK` and a refused non-blocking request report another client's shared lock only if that client proves that it ran after the request arrived.
Otherwise they wait for the lock's end. Each client with a lock keeps a long poll on its shard, and echoes the check number of its reply. A mount stops
that when it begins to shut down. An exclusive conflict is reported at once, because it admits no process beside its holder.

**Rejected.** The first fix waited only at the same mount point, and [had gaps there](second-restart-loses-wal-commit.md). Waiting for the holder's next
keep-alive would delay each refusal by up to 3 s without any fault, and a delayed keep-alive proves nothing.

**Cost.** A refused exclusive request takes one more round trip, and one to the holder of a shared lock (a median of 1.1 ms for the whole call on one host). If that holder is silent, the call waits for up to the session timeout.
SIGINT ends the call, but a program that handles it and then closes its database waits again in the close's lock request. The wire protocol has a new request.

**Test.** `test_commit_survives_a_kill_and_restart_of_the_mount`, `test_shared_lock_of_a_killed_mount_refuses_no_request`,
`Sessions.SharedLockIsReportedOnlyIfItsHolderAnswers`, and the planted bug `shared-lock-not-confirmed`.
