# An empty asynchronous read into a shared mapping deadlocked the mount

Found by a model that did not write the code, after `FUSE_ASYNC_DIO` was turned on again.

- **Symptom.** A libaio read into a dirty mapping returned 0 bytes while another mount saved the mapped file. The mount hung in 3 of 3 runs, and
  sometimes neither SIGKILL nor `umount -f` ended it.
- **Cause.** The kernel locks the buffer's pages for every reply. An invalidation held such a lock and waited for the event loop, which sent empty replies itself.
- **Fix.** A helper thread sends empty replies too, and every error reply to a direct read. That includes the reads that a shutdown cancels.
- **Limit.** By the source, `fuse_abort_conn` takes the same lock. A mount cannot prevent that if it is killed during such a read.
- **Test.** `test_failed_read_into_a_locked_page_does_not_block_the_mount`. Its locked page belongs to a second, paused mount, so a failing run ends when that one resumes.
- **Cost.** One more switch of threads for a read at the end of a file, while the mount has a writable mapping, and for each failed read.
