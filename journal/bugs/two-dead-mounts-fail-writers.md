# Two dead mounts and a failover give other writers EIO (open)

- **Found by** a model-run check of a recorded history of 0.6.0.
- **Symptom.** Two mounts have files open for writing. One is killed, and 28 s later the other and a metadata node. A third mount's writes to 6 of 16 files give EIO after 60 s. Nothing confirmed is lost. Without the second kill or the failover, all succeed within 36 s.
- **Cause.** A new leader treats each file that a session has open for writing as leased whole, until that session answers or expires. So the two session timeouts add up, and the caller's 60 s include the time in which the shard answers that it is busy.
- **Fix.** Not attempted. The caller's timeout could restart whenever the blocking session changes.
- **Test.** `test_write_outlasts_two_dead_mounts_and_a_failover` is expected to fail.
