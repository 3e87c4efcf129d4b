# A page of the change log had two contents

- **Symptom.** `test_backlog_is_completed` failed in about one run of five: `ridge repair wait` never ended, and the shard logged "exists with other contents".
- **Cause.** A shard commits a page's number before it stores the page, so no crash reuses one. But the archive of that test has a log that was cut after
  its sync, which equals an old disk. A sole voter cannot notice that. It used the page number again, and the repair kept putting each version on the target that had the other.
- **The worse half.** It also uses the sequence numbers again. By the code, a restore took the first batch with each number, so it replayed the discarded batches, skipped the real
  layout changes, and left files with deleted blobs.
- **Fix.** Page numbers advance with the wall clock, so the new pages follow the forgotten ones. Readers let a page replace the batches of earlier pages from its first sequence number on (`PageHistory`).
  A repair does not count a target that has another version of a page as a place for a copy.
- **Pages of 0.4.0** have no time. The version that the next page continues wins, and else the one with more copies. That is a guess, so `backup diff` fails for backups that precede the page.
- **Rejected.** Listing the targets at the start of each term delays every failover, and proves nothing while one is down. A page number that is only the wall time lets the
  pages of an overridden leader, or of a faster clock, follow those of the restore; so each restore adds two years to an offset. Deleting the losing version would make a guess final.
- **What stays.** If the clock also goes back, numbers can repeat, and the choice is as for 0.4.0. For an old disk that precedes the backup, see [restore-skips-batches-after-old-disk.md](restore-skips-batches-after-old-disk.md).
- **Tests.** `SoleMetadataNode.*`. Before the fix, each waits for a repair without end.
- **Cost.** A restore reads the pages twice, and keeps 48 bytes for each.
