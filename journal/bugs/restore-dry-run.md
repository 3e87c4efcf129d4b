# A dry run of `lost restore` accepted a file that the command refused

**Found by:** a model that did not write the code.

**Symptom:** with the retained generation lost too, the dry run exited with 0.

**Cause:** the command decided a dry run itself, and checked only that a retained generation existed.

**Fix:** the shard makes its real decision, and stops before the change.

**Test:** `test_dry_run_of_a_restore_checks_the_retained_contents`, which failed before.

**Cost:** a dry run reads all chunk records of the file.
