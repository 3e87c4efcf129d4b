# A command without a key waited for an unrelated mount

**Problem.** `ridge resync wait` without a key hung for minutes in a test. Its thread was in `stat` of the mount point of another cluster, which did not answer.

**Cause.** To find the root of the mount that holds its path, the command called `stat` on each RidgeFS mount point of the host, and compared the devices. Each call is a request to that mount.

**Fix.** It reads the device with `AT_STATX_DONT_SYNC`, which sends no request. `test_command_does_not_wait_for_another_mount` was still in its `ls` after 15 s on the earlier build.
