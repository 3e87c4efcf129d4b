# An empty asynchronous read into a shared mapping deadlocked the mount

Found by a model that did not write the code, after `FUSE_ASYNC_DIO` was turned on again.

- **Symptom.** A libaio read into a dirty mapping returned 0 bytes while another mount saved the mapped file. The mount hung in 3 of 3 runs, and
  sometimes neither SIGKILL nor `umount -f` ended it.
- **Cause.** The kernel locks the buffer's pages for every reply. An invalidation held such a lock and waited for the event loop, which sent empty replies itself.
- **Fix.** A helper thread sends empty replies too.
- **Limit.** The loop still sends error replies, so by reading the same deadlock remains for a read that fails or is interrupted.
- **Test.** None in the repository yet: a failing run leaves processes that only a reboot ends.
- **Cost.** One more switch of threads for a read at the end of a file, while the mount has a writable mapping.
