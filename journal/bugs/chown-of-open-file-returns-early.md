# chmod and chown of an open file did not wait for other mounts

A model found it by reading the code, in [the fix for old permissions](stale-kernel-permissions.md).

**Symptom.** If the calling mount had the file open, the call returned while another mount's kernel still had the old mode and owner.

**Cause.** The changes of an open file defer the wait for their recalls. `FileWriter` made that wait only for a new size, and counted it by the data generation, which these calls do not change.

**Fix.** It counts the replies with a pending recall, including those for a mode or owner.

**Test.** `test_chown_of_an_open_file_waits_for_other_mounts`.

**Cost.** One more request if another mount has the file open.
