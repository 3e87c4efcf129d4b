# M7: a restore cannot detect a rollback of the change log's end

Found by a review of the journal.

- **Symptom.** If every copy of the last pages is on a disk that returns as an old image, `backup diff` omits their changes and exits with 0.
- **Why it stays.** Take two histories that agree up to a sealed page. In one, the metadata is lost then. In the other, a change is acknowledged, the disks
  that took its page are rolled back, and the metadata is lost. All surviving bytes are equal, so a diff that fails in the second history fails in the
  first too, and so after every restore. Only more copies help.
- **Narrowed.** A page counted as stored with one copy if the other two puts of its first round failed, although further targets were up. Then one old
  disk was enough. The shard now tries all announced targets until two failure domains have the page.
- **Tests.** `RepeatedRestore.AcknowledgedPageHasTwoCopiesAlthoughPutsFail`. `test_diff_fails_if_the_end_of_the_change_log_was_rolled_back` is expected to fail.
- **Cost.** If all failure domains but one hang, a change behind a sealed page waits until they are marked down or the puts have timed out.
