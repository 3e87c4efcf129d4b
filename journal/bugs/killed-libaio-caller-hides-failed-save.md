# A killed libaio caller consumed the error of a failed save

Found by a model-run check of the released programs.

**Symptom.** A process submitted an `fsync` and was killed. Its bytes were discarded, and the file had no flag. A libaio write did the same.

**Cause.** Linux interrupts no asynchronous request, so the mount took each error reply for a report.

**Fix.** `FileWriter` no longer counts reports for a mount. The handler does, as its last step. An error for a worker thread or an asynchronous write stays unconfirmed until the
handle's next FLUSH, and counts only if that thread still has its descriptor table. `exit_aio` precedes `exit_files`, so a killed process sends that FLUSH.

**Test.** `test_failure_is_flagged_if_the_process_is_killed_in_a_libaio_sync`.

**Cost.** A program that gets the error from libaio or io_uring, and exits without a close, leaves a flag. Only failed requests are inspected.
