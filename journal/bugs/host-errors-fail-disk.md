# EDQUOT and ECANCELED counted as disk failures

Found by a review of the journal and the code.

- **Symptom.** One such error stopped all writes of the target and drained it.
- **Cause.** Only ENOSPC and a lack of descriptors or memory were exempt.
- **Fix.** EDQUOT is a lack of space, and a cancelled transfer is repeated.
- **Test.** `test_error_that_is_not_from_the_device_does_not_fail_the_disk`.
