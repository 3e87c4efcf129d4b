# link gives ENOENT after an unlink beside an fstat

Found by a model that did not write the code.

**Symptom.** One process links and unlinks a second name of a file while others call `fstat`. With `noallow_other`, 605 of 11,946 links of /proc/self/fd/N gave ENOENT,
and 1 of 18,682 links by path. None failed without the `fstat`, or with another permanent name. Nothing is lost.

**Cause.** The kernel applies a getattr reply with link count 1 before it finishes the unlink, which then decrements the count to 0. `vfs_link` refuses such an inode.
With `default_permissions`, the permission check of `link` usually fetches the count again. A rename over the second name may do the same; that was not reproduced.

**Open.** `fuse_entry_unlinked` decrements the count when the unlinking thread runs again, and no request tells the mount when that was. Two fixes were built:

| Attempt | Result |
| --- | --- |
| Delay getattr replies until the unlink is answered | The test still failed 6 of 6 runs |
| Make the kernel discard getattr replies, by an attribute notification, until 100 ms after the unlink | It passed 6 of 6. But the kernel discards the size and mode too: with `default_permissions`, `access` then missed another client's `chmod` |

**Test.** `test_link_succeeds_after_an_unlink_beside_fstat` is expected to fail. It depends on a race, so it may pass.
