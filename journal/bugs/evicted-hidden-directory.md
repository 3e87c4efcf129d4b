# A mount without a private bind mount hung after an eviction

A rest of [an earlier bug](chmod-loop-starves-writes.md), which a model that did not write the code found.

**Symptom.** The kernel evicted its cached names, and a rename in the root then waited for a write. Other clients' saves gave EIO after 60 s.

**Cause.** Only the private bind mount keeps the hidden directory open. Its next lookup waits for the root's lock, whose holder waits for a write, which can wait for a refresh.

**Fix.** While a file is open, the mount looks the directory up again as soon as the kernel forgets it. If the root is already locked, a refresh gives up after 10 s, and
[a notification](m1-paused-mount.md) raises the size. `read_kernel_size` fails after the same time, so a truncation that may be the rollback of a failed write gets EIO.

**Rejected.** Keeping the directory open in the mount itself: the last RELEASE arrives after `close` has returned, so an `umount` could fail with EBUSY.
By reading, an inotify watch does not help either: it holds no mount, but it also keeps only the inode, and the entry is still evicted.

**Test.** `test_size_is_refreshed_without_a_private_mount`, and `test_calls_return_after_an_eviction_under_the_root_lock` for both timeouts.

**Cost.** One lookup for each eviction.
