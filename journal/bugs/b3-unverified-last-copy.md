# B3: `mirror delete` and `split` removed the last readable copy

Found by a model that did not write the code.

- **Symptom.** The other mirror had undetected bit rot, or was on a dead disk. The command exited with 0, and the file was unreadable.
- **Cause.** The targets confirmed the blobs from their index in memory.
- **Fix.** They read and verify them. That alone would make the removal from a large file time out for ever, because each retry started again. So
  the reads belong to a job, keyed by the request's session and sequence number. The shard answers "pending" after 2 s, and the client repeats the same
  request. A job that nobody asks for ends after 30 s, and a change of leader starts it again.
- **Limit.** A blob can rot after it was read. The decision still requires its target to be up.
- **Tests.** `test_unreadable_copies.py`, which fails on 6b000c6, and `UnreadableCopy.*` in the simulated cluster.
- **Cost.** A split, a delete, their dry runs and each removal of a convert read all other data mirrors once, at the priority of scrub.
