# H3: a full metadata disk aborted its node, and stayed full

Found by a model that did not write the code.

- **Symptom.** Nodes on 200 MiB disks aborted in RocksDB, and again at each start. Deleting all files freed nothing.
- **Causes.** Debian builds RocksDB with assertions, and its `LOG` writer asserts when it is used after a failed write. Deletions stayed in the write
  buffer or in level 0, because only new writes start a compaction. Compactions had fixed sizes that could not fit, and ingestion waited for them.
- **Fix.** RocksDB's warnings go to the node's log. While the disk is short of space, a thread flushes and compacts its store after erasures.
  The sizes of levels, tables and compactions follow the free space below 4 GiB. Ingestion does not wait for a compaction that lacks space.
- **Rejected.** A higher threshold for refusing files would stop clusters on small shared disks. Small compactions at all times would slow bursts.
- **Limit.** A table that was written while space was ample can still need a compaction that is too large, if another program fills the disk at once.
- **Tests.** `test_full_metadata_disks.py`. All three cases fail on 6b000c6.
- **Cost.** On a disk with a warning, compaction takes up to a tenth of one thread's time, and half on a full one. Not measured.

## A restart with 0 free bytes

- **Cause.** RocksDB writes when it opens a store, and the log copied all replayed entries into a new segment. The running node had already released its reserve.
- **Fix.** Each thread keeps 2 MiB that only a start releases, half at a time. While space is short, the new segment omits the replayed entries.
- **Failed attempt.** The reserve alone. RocksDB still got ENOSPC until its preallocation was turned off.
- **Limit.** A replica must store its term to serve. So it still waits if another program takes the released space in several restarts in a row.
- **Test.** `test_node_serves_after_a_restart_on_a_full_disk`.
- **Cost.** 2 MiB for each thread. The speed without preallocation was not measured.
