# A server destroyed another target's disk that appeared at its path

Found by a model that did not write the code.

- **Symptom.** Two disks of a running server were swapped. Scrub overwrote each superblock with the other, and the next recovery truncated every segment.
- **Cause.** The check of the directory accepted any superblock.
- **Fix.** It compares the lock file's inode or else the disk id, and precedes every creation, replacement and removal of a file.
- **Test.** `test_swapped_disks_keep_their_files`.
- **Cost.** One `open` for each such change.
- **Limit.** A swap between the check and its change is not noticed.
