# Opens for reading stall on a metadata disk with 0 free bytes

Found by a model that did not write the code. Open.

- **Symptom.** Another program filled the disk of the only metadata node, including its released reserve. `cat` of 1,000 files stopped after about 125, until space was freed.
- **Cause.** The first open of a file waits for a log write, so reads use up the log's remaining space.
- **Failed attempt.** The log preallocated a sixteenth of the free space, up to 16 MiB. The test then stalled after 581 opens instead of 62. That only delays the stall, and was not kept.
- **Rejected.** Opening without that write. The next leader's disk would not depend on which files a silent client has open. It must then either delete an unlinked file that is open
  ([M3](m3-pause-deletes-unlinked-files.md)), or keep every unlinked file for a day, so that no deletion frees the full disk.
- **Second attempt.** A build that stored no open for reading read over 800 files in 70 s, while the disk was kept at 0 free bytes. The unchanged code stalled after 19. So that write is the only cause in this workload.
  The build is unsafe for the reason above, and was not kept. One record for each session, that it may have any file open, would be safe. But after a failover, one dead client would then block all deletions of the shard for a day,
  and a new mount would still need a write.
- **Not tried.** Reusing log segments in place. A segment is free only after a flush of the store, which also needs new blocks, so RocksDB's files would need a preallocated pool too.
- **Test.** `test_files_open_on_a_full_metadata_disk`, expected to fail.
