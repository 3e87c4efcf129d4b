# The error of a libaio sync hid a later failed save

Found by a model-run check of the fix for [killed libaio callers](killed-libaio-caller-hides-failed-save.md). No release has it.

**Symptom.** A libaio `fsync` returned another descriptor's failed save. Later writes of its own descriptor were discarded, only `close` returned that, and the file had no flag.

**Cause.** The handle recorded that an error awaited confirmation, but not which. Its next FLUSH counted any pending failure as reported.

**Fix.** It records the file's failure count, and the FLUSH confirms the report only if that is unchanged.

**Test.** `test_libaio_error_is_no_report_of_a_later_failure`.

**Cost.** If another save of the file fails between an asynchronous error and the close, the file is flagged although the program got its error.
