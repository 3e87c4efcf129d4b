# Three errors that were seen once or twice

Found in the test runs of journals 343, 371 and 380. Their logs are gone. Only the last error has been reproduced.

| Error | Attempt | Likely cause |
| --- | --- | --- |
| SQLite's "disk I/O error" on Linux 6.1 | `test_sqlite_commits_from_two_mounts` passed 18 and then 400 runs on two overloaded CPUs, on the host's kernel, and 21 on an emulated Linux 6.1.0-61. None failed. A pause of the mount for 36 s during a transaction gives that message | A lost lock. The emulated guest was starved for minutes, and [a running mount could then lose its session](d3-healthy-session-expires.md) |
| An unexpected errno after a lost lock | `test_paused_mount_cannot_write_after_it_lost_its_lock` passed 18 and then 240 runs under that load, without TSan. None failed | Unknown. The test then also expected ESTALE for a file that the expiry deleted, which [no longer happens](m3-pause-deletes-unlinked-files.md) |
| Quota usage that was too high after load | Nine threads on three mounts appended and renamed under nested quotas, with a metadata node killed in every other round. Usage was too high after 24 of 24 rounds, and exact within 7.5 s. `fsck` found nothing. With renames that replaced no file, it was exact after 8 of 8 | A rename replaced a file that was being written. Its growth [counts until the shard learns of the close](closed-temporary-file-holds-quota.md) |
