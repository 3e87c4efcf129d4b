# link and O_TRUNC lowered the kernel's size after another mount's save

Found by a model that did not write the code, in a search of fs/fuse for more of [the setattr bug](bug-setattr-lowers-kernel-size.md).

**Symptom.** With a caller that waits for its CPU, `sendfile` ended before saved bytes after 19 of 30 `link` calls and 24 of 30 opens with `O_TRUNC`.
The same held after a `chmod` of a file that was opened only during that call. The kernel also discards dirty pages beyond such a size.

**Cause.** The caller's thread applies these sizes whenever it next runs, without the version check of other replies.

| Reply | The kernel | Now |
| --- | --- | --- |
| lookup, getattr, a short read | Discards it if it is overtaken | Unchanged |
| write, fallocate, copy | Only raises its size | Unchanged. docs/mount.md has the limit for saves during such a call |
| setattr, truncation, link | Takes the size | Ordered by a marker |
| open with `O_TRUNC` | Sets the size to 0 twice, with a getxattr in between | Ordered by the thread's progress |

**Fix.** `ForcedSizeTracker`. If another reply or a page read has overtaken the request, the mount blocks other replies and fetches the attributes again.
The reply has a marked access time. Later replies, and page reads beyond its size, wait until a helper thread reads that time from the kernel, or until a request shows that the call has ended.

An open has no attributes to mark. For it, and for a file that was not open, a reply with another size waits until the caller stays asleep or has used 20 ms of CPU time.
That is a heuristic, and needs the caller to be in the mount's PID namespace. A write by another thread of this mount also ends that wait. Both waits end after 10 s.
A save that is acknowledged before the open's reply needs a refresh after it. The first attempt missed that case, and failed the test once under load.

**Rejected.** Waiting for the inode's lock: `utimensat` sends a getattr while it holds that lock. Probing the marker of files that are not open: the probe makes the kernel discard
the waiting lookup's owner and mode. Turning off FUSE_ATOMIC_O_TRUNC: the shard needs that flag to retain the earlier contents.

**Not reproduced.** A CREATE that finds an existing file also forces its size; that file would have to be open here under another name.
Any reply that changes the size truncates the page cache after it has released the inode's spinlock, so a thread that is preempted there could discard a newer page.

**Open.** A caller outside the mount's PID namespace has thread id 0, so the mount cannot wait for its open with `O_TRUNC`.

**Test.** `test_mount_forced_sizes.py`. Its `test_late_open_outside_the_pid_namespace_keeps_the_size` is expected to fail.

**Cost.** The first attribute reply to another thread after such a call waits for one local lookup. After `O_TRUNC` without a write, another client's first save waits at least 2 ms.
