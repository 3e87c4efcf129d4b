# Outcomes of suspected metadata bugs

Models that did not write the code raised these from reading, or saw them once.

| Suspicion | Outcome |
| --- | --- |
| A dry run keeps a reference to a map that is replaced during a read | Fixed. It uses the map that the shard's `MapTracker` owns. No test |
| A session's second open does not wait until `keeps_files_open` is committed | Fixed. It reads the session's record, and each first open of a file is now a write. No test of its own |
| `override` and `replicas` ask only the configured nodes | Fixed. They also ask the voters that each answer names |
| A restore of a 0.1.0 backup stalled until the servers restarted | Not reproduced. `test_backup_is_restored_after_resync` restores one beside running servers |
| A backup during a put's transfer is incomplete | No bug: `UnfinishedTransfer.RestoreFinishesAPut` |
| Log segments pile up over restarts | Only while [space is short](h3-full-metadata-disk.md#a-restart-with-0-free-bytes). On a disk of 64 MiB, 19 restarts added 19 segments with 456 KiB in all, and 3.6 MB of changes then removed them. With ample space they added none. No change was made |
