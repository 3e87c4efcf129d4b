# B5: a dead disk that got no write stayed healthy

Found by a model that did not write the code.

- **Symptom.** After a file system shut down, scrub and all waits exited with 0, and one more loss destroyed "protected" files.
- **Causes.** Every failure to open a segment was treated like a lack of descriptors. Scrub only logged its failed write. Nothing touched an idle disk.
- **Fix.** Only a lack of descriptors leaves a blob intact. Scrub's failed write counts as a write failure. The server reads one block of each disk directly
  every 4 s, and closes the target if that read, a write and a second read all give EIO. The write keeps one bad sector from closing a whole disk.
- **Tests.** `test_dead_disk_does_not_count_and_is_repaired` and `UnreadableCopy.IdleDeadDiskIsRepaired`.
- **Cost.** One read of 4 KiB for each disk every 4 s, so disks do not spin down.
