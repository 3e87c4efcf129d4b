# A removed file that was opened again counted for no quota

Found by a model-run tester. 0.5.0 did not charge removed files.

**Symptom.** After `open(O_PATH)`, `unlink` and an open of `/proc/self/fd/N`, five files of 900 KB stayed open under a quota of 1 MiB.

**Cause.** The close ends the charge some seconds before the deletion, and an open in that time did not restore it.

**Fix.** Such an open checks the quota and restores the charge in its transaction. No lease allows the open of a removed file.

**Test.** `test_reopened_removed_file_counts_towards_a_quota`, `QuotaOrphansAfterFailover`.

**Cost.** That open can give EDQUOT.
