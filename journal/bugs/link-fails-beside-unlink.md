# link gave ENOENT after an unlink beside an fstat

Found by a model that did not write the code.

**Symptom.** One process links and unlinks a second name of a file while others call `fstat`. With `noallow_other`, 605 of 11,946 links of /proc/self/fd/N gave ENOENT,
and 1 of 18,682 links by path. None failed without the `fstat`, or with another permanent name. Nothing was lost. A rename over the second name did the same.

**Cause.** The kernel applies a getattr reply with link count 1 before it finishes the unlink. `fuse_entry_unlinked` (Linux 6.12, fs/fuse/dir.c:961) then decrements the count to 0
when the unlinking thread runs again, and `vfs_link` (fs/namei.c:4798) refuses such an inode. The permission check of `protected_hardlinks` fetches the count again,
but not for a set-user-ID or special file, and not after an unlink that holds the inode's lock while `link` waits for it.

| Attempt | Result |
| --- | --- |
| Delay getattr replies until the unlink is answered | The test still failed 6 of 6 runs |
| Make the kernel discard getattr replies, by an attribute notification, until 100 ms after the unlink | It passed 6 of 6. But the kernel discards the size and mode too: `access` then missed another client's `chmod` |
| Report one more link in each lookup | Rejected by reading: inotify would get no IN_DELETE_SELF |
| Delay only a reply that lowers the count, until the unlinking thread has run (built) | The test passes |

**Fix.** `LinkCountTracker` knows which inode a removed name had, if that has had several links. A lookup or getattr with a lower count waits for the removal's reply, and then
for its thread's next request or `wait_for_call_return`. If it has other permissions than the last reply, it refreshes the file too, because the kernel may discard it.
A refresh must not wait for an unlink, so its reply, which no `stat` returns, has one more link.

**Cost.** No request. One table entry for each lookup of a file, and a wait only beside the removal of one of several names. Speed was not measured.

**Another client's link.** The count also reached 0 if another client added a link between the lookup and the request of this mount's unlink. 3 of the 4 cases of
`test_link_succeeds_after_an_unlink_beside_the_link_of_another_mount` failed. The reply to a removal now names the file that has lost its last name. If the lookup showed one link and the reply
does not name that file, the mount reads it, and refreshes the kernel's count before it answers. So the removal of a file on another shard than its name costs one more read.

**Remaining, by reading.** The lookup shows several links, other clients remove all but one and add another, and a getattr comes between those two, all during one unlink.
The refresh also fails for a name in the root, on a mount that has opened no file yet. The wait needs the unlinking thread's entry in /proc, as that for a forced size does.
600 rounds of each race, half of them with leases, showed neither. In most rounds the other client's link came too late.

**Test.** `test_link_succeeds_after_an_unlink_beside_fstat` now uses a set-user-ID file. 3 of its 4 cases failed in one run without the fix. The kernel model has no link counts.
