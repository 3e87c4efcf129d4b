# An override that discarded part of a partitioning broke the directory

Found by a model that did not write the code.

- **Symptom.** If the directory's own shard went back, files that an old mount saved afterwards were absent on new mounts. If another shard did, listings and creates failed.
  A test for the fix showed a third case: if all shards went back, an old client got ENOENT for most names.
- **Cause.** Nothing compared a directory with its partitions after an override, and a client never forgot that a directory was partitioned.
- **Fix.** The [scan after an override](override-leaves-two-entries.md) repeats the partitioning transaction for each directory that is partitioned on any shard.
  That creates missing partitions, and merges the moved entries and the shared attributes into existing ones. If both have a name, the entry of the directory's own shard stays.
  The partitions of a discarded directory are erased. `fsck` moves inodes that lost their entries to `/lost+found`.
  A client that finds a partition missing asks the directory's own shard once.
- **Tests.** The `PartitionOverride` tests, which fail without the fix.
- **Cost.** After an override, each shard reads all its inodes once, and locks each partitioned directory for one transaction. A directory with a missing partition gives errors until then.
