# Threads overwrote each other in an unbuffered Python file

- **Found by** a model-run test. 0.5.0 has the same code.
- **Symptom.** Four threads wrote 8,000 bytes to one file with `block_size=0`. Each call succeeded, and the file had 2,020 bytes. A local unbuffered file keeps all of them.
- **Cause.** `RawFile.write` advanced the position only after the write, which releases the GIL.
- **Fix.** It advances the position first, and restores it after an error. A lock would not do, because a [signal handler](interrupted-flush-appends-twice.md) can run at its release.
- **Tests.** `test_threads_share_the_position_of_an_unbuffered_writer`, `test_failed_write_keeps_the_position`.
- **Cost.** One `memoryview` for each unbuffered write.
- **What remains.** Concurrent reads of such a file can start at the same position. The default files have a lock.
