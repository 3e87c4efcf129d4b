# M7: a restart made a server forget corruption

Found by a review of the journal and the code.

- **Symptom.** A corrupt copy counted as good again if its server restarted before a shard had recorded the damage.
- **Cause.** The flag was only in memory, and recovery trusts a footer.
- **Fix.** The target lists its damaged records in the file `damaged`, and marks them again when it opens. It then reads them for up to 5 s, because `test_corrupt_file_stays_lost_after_a_restart` showed that a healed blob must count at once. Scrub saves its position only after that file.
- **Test.** `test_detected_corruption_survives_a_restart` and `DamageRestart.BlobStaysDamagedAcrossRestartsUntilItIsWrittenAgain`.
- **Cost.** The file is rewritten after each change, at up to 1 MB/s.
- **Limit.** It is written in the background, because a sync for each blob would make the scrub of a dying disk endless. A crash during that write, or a disk that takes no writes, still forgets (`known_issue_corruption_on_unwritable_disk`).
