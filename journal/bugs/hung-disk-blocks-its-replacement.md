# A hung disk blocked its detach, its successor, or its whole server

Found by a model-run check of 0.5.0 on real processes.

- **Symptom.** `disk detach` hung for a disk that had hung since the start, `disk attach` hung for its successor, and a lazy unmount stopped the event loop.
- **Cause.** An opening held the mutex of the commands. Helper threads belonged to the path. The event loop closed the lock file, which was the last reference to the file system.
- **Fix.** A detach cancels the opening. The queues of a locked directory belong to its device and inode. The loop only unlocks, and a helper thread closes.
- **Test.** `test_detach_does_not_wait_for_a_hung_disk`, `test_new_disk_does_not_wait_for_its_hung_predecessor`.
- **Cost.** The queues of a former disk stay until the process ends.
