# M7: a restart made a server forget corruption

Found by a review of the journal and the code.

- **Symptom.** A corrupt copy counted as good again if its server restarted before a shard had recorded the damage.
- **Cause.** The flag was only in memory, and recovery trusts a footer.
- **Fix.** The target lists its damaged records in the file `damaged`, and marks them again when it opens. It then reads them for up to 5 s, because `test_corrupt_file_stays_lost_after_a_restart` showed that a healed blob must count at once. Scrub saves its position only after that file.
- **Test.** `test_detected_corruption_survives_a_restart` and `DamageRestart.BlobStaysDamagedAcrossRestartsUntilItIsWrittenAgain`.
- **Cost.** The file is rewritten after each change, at up to 1 MB/s.
- **Second fix.** That file is written in the background, and a disk may take no writes. While it is out of date, each probe carries up to 1,024 damaged blobs. The root group stores them, and returns
  them when the target opens again. A full list also starts a scrub. So the damage is recorded by the time that a scrub is reported as finished.
  Tests: `Repair.DamageThatOnlyTheRootGroupRecordedSurvivesARestart` and `DamageRestart.IncompleteListOfUnrecordedBlobsStartsAScrub`.
- **Limit.** A restart before both the write and the next probe still forgets (`known_issue_corruption_on_unwritable_disk`). Every disk then holds what it would hold
  after a restart just before the read, so only a scrub after each restart could find the blob.
