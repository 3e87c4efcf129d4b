# After a rollback, a killed upload kept its space for 24 h

Found by a model-run check of the fix for [paused uploads](pause-deletes-unfinished-upload.md). No release has it.

**Symptom.** An upload was killed before `upgrade finalize`. After a rollback to 0.5.0, writes gave ENOSPC in a store without files.

**Cause.** The expiry listed the upload among the session's open files. A leader of 0.5.0 keeps those, but deletes none of them for a write.

**Fix.** An expiry retains uploads only with format version 6.

**Test.** `test_killed_upload_ends_with_its_session_while_a_rollback_is_possible`.

**Cost.** Until the upgrade is finalized, a pause of over 30 s still deletes an unfinished upload.
