# Threads overwrote each other in an unbuffered Python file

- **Found by** a model-run test. 0.5.0 has the same code.
- **Symptom.** Four threads wrote 8,000 bytes to one file with `block_size=0`. Each call succeeded, and the file had 2,020 bytes. A local unbuffered file keeps all of them.
- **Cause.** `RawFile.write` advanced the position only after the write, which releases the GIL.
- **Fix.** It advances the position first, and restores it after an error unless another thread has advanced it since. A lock would not do, because a [signal handler](interrupted-flush-appends-twice.md) can run at its release.
- **Tests.** `test_threads_share_the_position_of_an_unbuffered_writer`, `test_failed_write_keeps_the_position`.
- **Two mistakes of the first fix,** found by a model-run check. It took the size from a `memoryview`, which refuses NumPy's `datetime64` (`test_array_without_a_buffer_format_is_written`).
  It also restored the position after any error, so later writes overwrote those of other threads (`test_failed_write_keeps_the_position_after_another_write`).
- **Cost.** One more call of the binding for each unbuffered write.
- **What remains.** Concurrent reads of such a file can start at the same position. The default files have a lock.
