# A child's SIGBUS hid the loss of its parent's writes

Found by a model that did not write the code. No release had it.

**Symptom.** A shell and its child shared a log, whose save failed. SIGBUS ended the child. The log was empty, and not listed as lost.

**Cause.** [That signal](marks-block-sqlite-recovery.md) counted as the report for all writers of the description.

**Fix.** It counts only if no other descriptor table has written through the description.

**Test.** `test_exit_by_sigbus_does_not_report_the_writes_of_another_process`.
