# All mount tests on Linux 6.1

`scripts/test-on-kernel` ran Debian's 6.1.0-61 in QEMU without KVM, on a host with a load of 20 to 160.

| Run | Result |
| --- | --- |
| All 139 tests, with the program of 2142576, in 77 minutes | 128 passed, 1 was skipped, 10 failed |
| Those 10, and 17 others, among them all for deferred creates, at 19f36f5 | 20 passed, 6 need shared mappings and were skipped, 1 failed |
| That one again, at a load of 20 | Passed |

The whole suite was not repeated after the polling and prefetching of journals 341 and 342.

| Failures | Cause |
| --- | --- |
| Two MPI tests, and the lease test | The guest had no host name and no `/dev/shm`. The script now provides them |
| `rsync`, `tar` and Zarr | The tests' timeout of 300 s |
| Two tests of concurrent resizes | A save waited for a content lease to end, presumably for the reason below |
| SQLite | "disk I/O error", once, while other programs hit that timeout. **The cause is unknown** |
| `test_kernel_size_follows_saves_during_local_writes` | See below |

## The refresh that starved

A build that logged each refresh confirmed the guess of journal/276. An attempt took more than the 100 ms for which it held local writes, so
a refresh needed up to nine attempts. The hold now grows with the time that the refresh has taken, up to 2 s.

That was not the only cause. Two attempts alone once took 3.0 s, and a save waits for a mount for only 3 s. That is the documented limit for a mount that
cannot run. The test still failed once after the change, at a load of about 70. At a load of 20 to 30, 44 such saves took 0.05 to 0.44 s.

## A deadlock in `execve`

After a failed save the mount reads `/proc/TID/syscall`, to learn whether the flush belongs to `close`. That read waits for `exec_update_lock`. Older kernels close
descriptors for `execve` under that lock, so the event loop and the caller waited for each other. No test had a failed save in `execve`.

With that case added, `test_failed_save_is_never_hidden` hung on 6.1.0-47 and passed on 6.1.0-61 and 7.3. A helper thread now tries the read first, and
a wait of 1 s counts as an implicit close. The test then passed on 6.1.0-47. A wrong verdict marks the bytes as lost although `close` also reports the error.
