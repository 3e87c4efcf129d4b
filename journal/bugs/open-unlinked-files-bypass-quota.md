# Open files without a name bypassed quotas

Found by a model that did not write the code.

**Symptom.** A user with a quota of 16 MiB filled a cluster of 384 MiB, which purged other users' trash.

**Cause.** A file's size at its unlink stopped counting although it was still open.

**Fix.** [It counts until the close](../801-shares-of-shared-state.md), and a refusal first waits for the reports of closes.

**Test.** `test_open_unlinked_files_count_towards_a_quota`, `test_close_frees_the_quota_of_a_leased_file`.

**Cost.** Under a quota, the removal of a file that its client has just closed takes one more request. `quota get` can include a removed file that another client has used for up to 7 s, and EDQUOT can take 8 s. A file that a client had open when it crashed counts [until its session expires](removed-file-of-crashed-mount-stays-charged.md).
