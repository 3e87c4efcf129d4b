# link gives ENOENT after an unlink beside an fstat

Found by a model that did not write the code.

**Symptom.** One process links and unlinks a second name of a file while others call `fstat`. With `noallow_other`, 605 of 11,946 links of /proc/self/fd/N gave ENOENT,
and 1 of 18,682 links by path. None failed without the `fstat`, or with another permanent name. Nothing is lost.

**Cause.** The kernel applies a getattr reply with link count 1 before it finishes the unlink, which then decrements the count to 0. `vfs_link` refuses such an inode.
With `default_permissions`, the permission check of `link` usually fetches the count again. A rename over the second name may do the same; that was not reproduced.

**Open.** No fix has been tried.

**Test.** `test_link_succeeds_after_an_unlink_beside_fstat` is expected to fail. It depends on a race, so it may pass.
