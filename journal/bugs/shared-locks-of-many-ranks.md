# The 4,097th shared lock of a file failed

Found by a model-run check of 0.5.0.

**Symptom.** `flock(LOCK_SH)` gave EFBIG, although HDF5 takes that lock in each rank that opens a file.

**Cause.** All locks of a file were one record, which each request read and wrote. The limit bounded that quadratic cost.

**Fix.** Once a file has 16 locks, each owner with only shared ones gets a record of its own, which the leader also keeps in memory. A shared request and a release touch only that record and the file's main one.
An exclusive request stops at the first live conflict. A shared waiter is no longer compared with the shared offers. The records need format version 6, and a file can have 262,144 such locks.

**Cost.** One more key for each change of such a file's locks, and memory for each holder.

**Tests.** `test_file_takes_thousands_of_shared_locks`, and `file_lock_table_test.cc`, which counts the locks that each of 32,000 owners reads.
