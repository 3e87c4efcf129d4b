# A removed file of a crashed mount stayed charged for 24 h

Found by a model that did not write the code. 0.5.0 did not charge removed files.

**Symptom.** A mount was killed, and another removed one of its open files within 30 s. A rewrite gave EDQUOT until the retention of the open ended.

**Cause.** Only the unlink and the report of the last close could end the charge, and an expired session reports nothing.

**Fix.** The expiry ends the charge of each orphan that no live session has open. The report of a close ignores the opens of expired sessions.

**Test.** `test_session_expiry_frees_the_quota_of_a_removed_file`.

**Cost.** One inode write for each such file.

**What stays.** By the code, the charge remains if the shard fails over during these writes, or if another session has not yet reported to a new leader at the expiry.
