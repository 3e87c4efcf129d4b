# A child that a signal handler forked during `open` hung

Found by a model that did not write the code.

**Symptom.** The child never returned from `open`, or from the first call that connects.

**Cause.** It waited for a thread that exists only in the parent.

**Fix.** Both waits compare the process id after they have run the handlers, and fail with ENOTCONN, as later calls on inherited objects do. The call is not repeated, because the parent's may truncate the file.

**Test.** `test_call_fails_in_a_child_that_a_signal_handler_forks`.

**Cost.** None.
