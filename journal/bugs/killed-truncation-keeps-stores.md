# Mapped stores extend a file after its killed truncation

Found by a model-run check that kills random file operations. It is open, and 0.5.0 has it too.

**Symptom.** A process was killed while its truncation to 0 bytes waited. The file then had zeros, followed by an earlier store into its mapping.

**Cause.** The kernel discards dirty pages only after a successful truncation. Their write-back follows the EINTR, and is queued behind the truncation, which still commits.

**Rejected without an attempt.** A write-back must not wait for the commit, because a recall waits for write-backs. Discarding the stores at once would lose them if the truncation fails.

**Test.** `test_killed_truncation_removes_earlier_stores` is expected to fail.
