# H8: a leader with a slow disk never handed over

Found by a model that did not write the code.

- **Symptom.** With 300 ms for each read, a scan kept all requests of its shard waiting until they failed with EIO.
- **Causes.** A slow read raised the stall count in one tick and lowered it in its other ticks, so reads of over 200 ms never added up. Also, a group's
  commits are not processed while it reads, and the scan's next step always ran before that processing.
- **Fix.** After the first read of a series, each tick in a slow read counts. So the leader hands over.
- **Failed attempt.** With one metadata node nobody can take over. A leader that had missed its processing made `wait_for_capacity` wait until it
  had caught up, but one create still took 194 s, so that change was dropped.
- **Fix for one node.** A step of a scan ends after 200 ms. After a background transaction of over 100 ms, the shard's scans pause for as long, at most 5 s.
  `test_only_metadata_node_serves_requests_during_a_slow_scan` shows it. On such a disk a scan takes up to twice as long.
- **False violations.** `fsck` compared flags with the connection's map, which another thread replaces during a slow read. It now uses the map that the shard
  adopted for that transaction: `test_fsck_reports_no_violation_after_a_slow_read`.
- **Test.** `test_slow_metadata_leader.py`.
- **Cost.** None unless a read takes over 50 ms.
