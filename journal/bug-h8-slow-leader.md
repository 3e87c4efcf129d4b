# H8: a leader with a slow disk never handed over

Found by a model that did not write the code.

- **Symptom.** With 300 ms for each read, a scan kept all requests of its shard waiting until they failed with EIO.
- **Causes.** A slow read raised the stall count in one tick and lowered it in its other ticks, so reads of over 200 ms never added up. Also, a group's
  commits are not processed while it reads, and the scan's next step always ran before that processing.
- **Fix.** After the first read of a series, each tick in a slow read counts. So the leader hands over.
- **Failed attempt, and what is open.** With one metadata node nobody can take over. A leader that had missed its processing made `wait_for_capacity` wait until it
  had caught up, but one create still took 194 s, so that change was dropped. A scan step probably needs a bound on its time as well.
- **Test.** `test_slow_metadata_leader.py`.
- **Cost.** None unless a read takes over 50 ms.
