# A paused, moved or covered mount served old pages and sizes

A limit that the manual stated, listed as a bug by a model that reviewed it.

**Symptom.** After another client's save, a mapping on a mount under SIGSTOP had the old bytes. `sendfile` on a moved or covered mount ended at the old size.

**Cause.** Only the mount's process dropped pages. It sets a size by a lookup through its mount point.

**Fix.**

- A child process has a clone of the FUSE descriptor. Shared memory gives it the files with pages and the end of their leases, at which it invalidates them
  unless the mount has run. An invalidation blocks at a dirty page, so it splits such ranges among up to 1,024 threads. If the mount is killed meanwhile, the child
  fails the write-backs; otherwise its blocked threads would keep the connection open for ever.
- Refreshes use a bind mount from `open_tree` that is in no namespace. A descriptor of the mount itself would make `umount` fail. The bind mount keeps the
  superblock alive, so it is closed once there is neither a mount point nor an open file.

A model that tested this fix found two gaps. The watchdog exited with its mount and left the pages, which the kernel keeps for
open files; it now drops them first (`test_ended_mount_leaves_no_mapped_pages`). A mount without `/proc/self` could not reach its
bind mount; it now uses its mount point (`test_mount_without_proc_gets_the_saved_size`). Both tests failed before.

The mount forks another watchdog within 0.1 s if it has pages and its child has ended (`test_killed_watchdog_is_restarted`). That child keeps a copy of the mount's memory at that time.

An open after the bind mount was closed first mounts the connection again: given its descriptor, `fuse_get_tree` returns the existing superblock. That needs CAP_SYS_ADMIN.
It ended EINVAL from `sendfile`, its zeros and misplaced overwrites on root's detached mounts. Those three tests, with `detached_mount` in their names, failed before.

On a user's mount, no path leads to such a file. The mount then sends a FUSE_NOTIFY_STORE of the last byte from a null address:
`fuse_notify_store` raises the size before its copy fails, so no page changes (`test_file_opened_on_a_detached_mount_gets_the_saved_size`). Both tests failed before.

**Open.**

- A frozen cgroup stops both processes, and FUSE pages have no expiry. A load from a mapped page runs no kernel code. Up to protocol 7.46, only the mount can start an invalidation:
  FUSE_NOTIFY_INC_EPOCH and FUSE_NOTIFY_PRUNE concern names, and FUSE_REQUEST_TIMEOUT ends the connection, which keeps the pages.
- A paused or cut-off mount does not know the new size, and `filemap_splice_read` compares with `i_size` before any request. Journal 163 has why a larger size is no way out.
  Rejected by reasoning: the watchdog could add one byte to files without a writer. Its notification makes the kernel discard a concurrent getattr reply, so `lseek` could return that size on a file that nobody changed.
- No notification lowers a size.

**Test.** `test_paused_mount_does_not_serve_old_mapped_pages`, `test_moved_covered_or_detached_mount_gets_the_saved_size`,
`test_watchdog_that_waits_for_a_write_back_ends_with_its_mount`. The README names the expected failures. `test_failed_asynchronous_write_keeps_saved_bytes`
uses a detached mount whose notifications strace blocks, with a smaller and a larger old size. All four cases fail if the mount does not recognize the kernel's rollback.

**Cost.** A second process, and 30 wake-ups a second in an idle mount. The mount ends up to 50 ms later after `umount`.
