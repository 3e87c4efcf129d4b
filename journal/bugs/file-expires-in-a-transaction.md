# A file expired while a Python transaction wrote its replacement

Found by a model-run check of lifecycle rules. The rollback then left no file.

**Cause.** Such an `open` creates an unnamed file, and was no use of the existing one.

**Fix.** It also keeps the existing file open for reading, until the commit or the rollback.

**What stays.** A file that the user cannot read is not kept open, and a paused client's use ends with its session.

**Test.** `test_file_does_not_expire_while_a_transaction_replaces_it`.

**Cost.** One more request for each file of a transaction. Not measured.
