# link and O_TRUNC lowered the kernel's size after another mount's save

Found by a model that did not write the code, in a search of fs/fuse for more of [the setattr bug](setattr-lowers-kernel-size.md).

**Symptom.** With a caller that waits for its CPU, `sendfile` ended before saved bytes after 19 of 30 `link` calls and 24 of 30 opens with `O_TRUNC`.
The same held after a `chmod` of a file that was opened only during that call. The kernel also discards dirty pages beyond such a size.

**Cause.** The caller's thread applies these sizes whenever it next runs, without the version check of other replies.

| Reply | The kernel | Now |
| --- | --- | --- |
| lookup, getattr, a short read | Discards it if it is overtaken | Unchanged |
| write, fallocate, copy | Only raises its size | Unchanged. docs/mount.md has the limit for saves during such a call |
| setattr, truncation, link, create | Takes the size | Ordered by a marker |
| open with `O_TRUNC` | Sets the size to 0 twice, with a getxattr in between | FUSE_ATOMIC_O_TRUNC is off, so it is a truncation |

**Fix.** `ForcedSizeTracker`. If another reply or a page read has overtaken the request, the mount blocks other replies and fetches the attributes again.
The reply has a marked access time. Later replies, and page reads beyond its size, wait until a helper thread reads that time from the kernel, or until a request shows that the call has ended.

For a file that was not open, a reply with another size waits until the caller stays asleep or has used 20 ms of CPU time.
That is a heuristic, and needs the caller to be in the mount's PID namespace. A write by another thread of this mount also ends that wait. Both waits end after 10 s.

The first fix used that heuristic for `O_TRUNC` too, and so missed callers outside the namespace. Without FUSE_ATOMIC_O_TRUNC, the kernel sends an OPEN without the flag and then a SETATTR
without a handle. The shard must retain the earlier contents until the close, so the mount assigns that request to the thread's newest unused writable handle of the file.
Outside the PID namespace that can be the handle of a concurrent open, which changes only when the retention ends.

A create forces its size too. With `default_permissions` a getattr follows and corrects it, so the first version of its test passed without the fix.

**Rejected.** Waiting for the inode's lock: `utimensat` sends a getattr while it holds that lock. Probing the marker of files that are not open: the probe makes the kernel discard
the waiting lookup's owner and mode.

**Not reproduced.** Any reply that changes the size truncates the page cache after it has released the inode's spinlock, so a thread that is preempted there could discard a newer page.

**Test.** `test_mount_forced_sizes.py`. `test_truncating_open_retains_the_earlier_contents` guards the retention.

**Cost.** The first attribute reply to another thread after such a call waits for one local lookup. The median overwrite of a small file took 8.6 ms instead of 5.8 ms, and
17 to 21 ms instead of 9 ms from two mounts at once, in one run each at a load of 40.
