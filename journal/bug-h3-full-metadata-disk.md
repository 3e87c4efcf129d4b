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
- **Open.** RocksDB writes when it opens a store, so a node that restarts with 0 free bytes retries until space is freed (`test_node_serves_after_a_restart_on_a_full_disk`).
