# A killed truncation left the removed bytes in the kernel

Found by a model-run check of the released programs.

**Symptom.** After a killed `ftruncate`, mappings and `sendfile` returned the removed bytes.

**Cause.** The kernel truncates its pages when it gets the reply, and a shard recalls no lease from the writer.

**Fix.** After an abandoned change the mount [drops the pages and refreshes the size](../710-abandoned-requests.md). The next change of the file waits for that.

**Test.** `test_killed_truncation_leaves_no_old_pages`, and the planted bug `abandoned-change-keeps-pages`.

**Cost.** One drop and one refresh for each killed change of an open file.
