# One retrying holder used up the budget of the search for holders

Found by a model that did not write the code. No release had it.

**Symptom.** After a restart of the mount, a former holder retried a read. Unrelated creates then gave EIO, and other former holders' stores overwrote the next holder's bytes.

**Cause.** Each retry read all of its descriptors. Without budget, a change gets all fences, and a read or write-back gets none.

**Fix.** A retry checks only the one descriptor, free of charge. The holders that the periodic search of /proc has found need no budget.

**Cost.** The budget does not bound the time that these holders block the event loop.

**Test.** `test_retries_of_a_fenced_holder_fail_no_other_process` and `test_former_holder_is_fenced_without_search_budget`.
