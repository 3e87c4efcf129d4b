# Three errors that were seen once or twice

Found in the test runs of journals 343, 371 and 380. Their logs are gone, so no cause is proven.

| Error | Attempt | Likely cause |
| --- | --- | --- |
| SQLite's "disk I/O error" on Linux 6.1 | Its test passed 18 of 18 runs on two overloaded CPUs, on the host's kernel. A pause of the mount for 36 s during a transaction gives that message | A lost lock. The emulated guest was starved for minutes, and [a running mount could then lose its session](bug-d3-healthy-session-expires.md) |
| An unexpected errno after a lost lock | Its test passed 18 of 18 runs under that load, without TSan | Unknown. The test then also expected ESTALE for a file that the expiry deleted, which [no longer happens](bug-m3-pause-deletes-unlinked-files.md) |
| Quota usage that was too high after load | None | [Closed files kept their quota for some seconds](bug-closed-temporary-file-holds-quota.md) |
