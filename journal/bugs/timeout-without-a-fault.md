# Two changes timed out in a simulation without faults

Found by seed 20041456, the only failure in 2,500 seeds on c2b9f92. It also fails on 95c6c43.

- **Symptom.** One shard, two clients. At 1.949 s a `CommitWriteRequest` of one client starts, and the shard recalls a lease and a
  content lease. At 2.062 s the other client starts an exclusive create. Both reach the scenario's timeout of 2 s, and the commit
  reports that its writes were not saved. No change completes in between; changes complete again right after the timeouts.
- **Known.** The log has no election and no expired lease in that interval, and no simulated disk operation takes over 20 ms.
- **Cause.** The replies wait in `ChangeLogger::wait_before_acknowledgement` for all earlier batches of the change log. Two stale copies are patched at 1.980 s,
  and at 2.032 s the backlog is 376 batches, about 190 KiB. The simulation's pages have 4 KiB, and each takes about 55 ms here, so that needs 47 pages and 2.6 s.
  With the product's pages of 256 KiB it is one page.
- **Why the replies stayed held.** `write_page` released them only if the shard was busy. Partial pages do not count toward the page rate, and at most
  `kMaxIdleReplyCount` replies were held. The requests after the timeouts raised that count, which ended the stall.
- **Wrong guess.** A cycle of recalls. The recall's barrier had passed before 1.980 s.
- **Fix.** A page that leaves a backlog releases the replies. Such a page was already marked as unsealed, so the wait gained nothing for a restore.
- **Cost.** After a backlog, the log stays unsealed until half a second passes without a change.
- **Test.** `RepeatedRestore.ReplyDoesNotWaitForABacklogOfPages`.
