# A Python transaction made a private file readable, and dropped its mirrors

**Found by:** a model that did not write the code.

**Symptom:** `fs.pipe` in a transaction, over a file with mode 0600 and three mirrors, left mode 0644 and the directory's policy. It
also replaced a file that the caller could not write. A `write_text` whose error the caller handled committed an empty file.

**Cause:** the commit was `ridge_publish`, which replaces the name. `write_text` was inherited, and left its file in the transaction.

**Fix:** the commit is `ridge_put_unnamed`. It links the file exclusively, and if the name exists it puts the contents, which keeps
the inode. `write_text` runs in a nested transaction.

**Rejected:** copying mode, owner and policy to the unnamed file. That decides from an old view, and loses hard links.

**Test:** `test_transaction_keeps_the_inode_of_an_existing_file` and the `write_text` case of
`test_transaction_omits_the_file_of_a_failed_call`; both failed before.

**Cost:** the new contents of an existing file are written twice; not measured.
