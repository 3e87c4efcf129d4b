# One EMFILE or EIO discarded an intact metadata store

- **Found by** a model-run check of 0.5.0.
- **Symptom.** With a low descriptor limit, or one failed stat of a table, all nodes set their stores aside and the cluster stayed down.
- **Cause.** RocksDB reports those as InvalidArgument and Corruption, and one report marked the thread as damaged. An unreadable directory also counted as empty, and so did `witness`, `revoked`, `revoked-keys` and `disk-sequence` after one failed read.
- **Fix.** `IoErrorRecorder` keeps the failed system calls of a store, and an error after one is not damage. Damage must be reported twice, except by the digests of a majority. The small files are read three times, and for as long as descriptors are lacking. No descriptors are reserved: the thread starts again until it has enough.
- **Tests.** `test_failed_reads_at_start.py`.
- **Cost.** A damaged store is opened once more before its rebuild.
