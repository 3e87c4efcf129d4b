# M7: a restore did not detect a rollback of the change log's end

Found by a review of the journal. Narrowed twice; the rest cannot be fixed.

- **Symptom.** If every copy of the last pages was on a disk that returned as an old image, `backup diff` omitted their changes and exited with 0.
- **First fix.** A page counted as stored with one copy if the other two puts of its first round failed. The shard now tries all announced targets until two
  failure domains have the page.
- **Wrong guess.** That nothing more was possible, because the surviving bytes equal those of a history without the change. That holds only while the other targets learn nothing.
- **Second fix.** The shard sends the id of its last page to every other target, which stores it. A restore records an id that is past the last page that
  it finds, and the diff fails until that page is back.
- **Rejected.** Blobs that are newer than the last page, as evidence. A deletion writes none, and resync or a failed write leaves some behind a sealed page.
- **What stays.** All disks with the page or its id are rolled back. That is every disk, once the log has been idle for 250 ms for each target. All surviving bytes then equal those of
  a history without the change, so a diff that failed here would fail after every restore.
- **Tests.** `RepeatedRestore.AcknowledgedPageHasTwoCopiesAlthoughPutsFail`, `DiffFailsWhileEveryCopyOfTheLastPageIsRolledBack` and the planted bug `restore-ignores-log-positions`.
  `test_diff_fails_if_the_end_of_the_change_log_was_rolled_back` has one server, and is expected to fail.
- **Cost.** If all failure domains but one hang, a change behind a sealed page waits until they are marked down or the puts have timed out. Each shard causes up to four small durable writes a second.
