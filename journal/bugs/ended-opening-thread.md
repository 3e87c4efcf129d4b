# A reported save was marked as lost if the opening thread had ended

Found by a model that did not write the code.

**Symptom.** A thread opened a file and ended, and a child process wrote past the quota. The main thread's `close` gave EDQUOT, but the earlier bytes then gave EIO.

**Cause.** The mount recognized the opening process by that thread's entry in `/proc`.

**Fix.** Each writable handle records the id of the opening process.

**Test.** `test_close_reports_a_failure_after_the_opening_thread_has_ended`.

**Cost.** One read in `/proc` for each open with `O_WRONLY`. Not measured.
