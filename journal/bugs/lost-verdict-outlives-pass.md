# `server remove` ended before it had moved a rewritten file

Found by a model-run check, on real processes.

- **Symptom.** `server remove` exited with 0 while the server had the only copies of intact chunks. `resync wait` passed a file with one copy. With a failed save of 0.4.0, `server remove` exited with 3 too early.
- **Cause.** A pass found a lost chunk, and parked the file as lost at its end. A write or the drain's scan had given the file other work meanwhile, and the waits ignore that section of the queue.
- **Fix.** `FileEdit` parks a file as lost only if, in that transaction, it has lost chunks and no other chunk needs repair. The scheduler drops any failure whose chunk no longer needs work.
  A wait for repair also searches the target index for intact blobs on draining targets, so a removal depends on neither flags nor the queue.
- **Rejected by reading.** Repeating the pass after any other edit: a lost file with a writer would never be parked, and `repair wait` would time out instead of reporting it.
- **Cost.** One seek for each draining target and shard when such a wait ends. Not measured.
- **Test.** `scripts/simulate --protection`, and the planted bug `lost-verdict-outlives-pass`.
