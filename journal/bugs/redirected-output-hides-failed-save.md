# A command with redirected output hid the failed save of that output

Found by a model-run check.

**Symptom.** Over a quota, `ridge cat FILE > MOUNT/copy` exited with 0 and left an empty file.

**Cause.** A mount reports a failed save at the close, and no command closed its standard output.

**Fix.** Every command closes it before its exit, and exits with 1 after an error.

**Test.** `test_cat_reports_the_failed_save_of_its_output`.
