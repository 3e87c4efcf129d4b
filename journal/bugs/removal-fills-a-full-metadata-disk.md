# `rm -r` on a full metadata disk used its last free bytes

Found by a model that did not write the code. It was a regression of [the trash on a full disk](trash-drops-names.md), and was never released.

- **Symptom.** A disk of 200 MB was full of the symbolic links of 10 owners on 8 shards. `rm -r` took its remaining 57 MB. Each compaction then failed with ENOSPC, and the root group stopped answering.
- **Cause.** A removal into the trash writes the inode again, and two more keys. On a full disk, each owner could add 8 MiB on each shard.
- **Fix.** On a full disk, a removal enters the trash only while the shard's trash has at most 1 MiB, or its owner's share at most 64 KiB.
- **Test.** `test_large_removal_on_a_full_metadata_disk_skips_the_trash`.
- **Cost.** More removals on a full disk cannot be restored. The purge would have deleted those entries after about 30 s.
