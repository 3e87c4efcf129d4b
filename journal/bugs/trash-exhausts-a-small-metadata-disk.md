# `rm -r` into the trash uses the last bytes of a small metadata disk

Found by a model that did not write the code. Open.

- **Symptom.** A disk of 200 MB had 64 shards and 120 MB of symbolic links. `rm -r` took its remaining 62 MB in 2 s. Each compaction then failed with ENOSPC, and the node stopped answering.
  It also happened once with 38 MB free on a disk that was already marked full. With a retention of 0, the one run recovered in 8 s.
- **Cause.** A removal into the trash writes the inode again. The allowances of `TrashShares::has_room` are constants for each shard: 8 MiB for each owner on a filling disk, and 1 MiB on a full one.
  Their sum does not depend on the free space, and the disk's state reaches the shards through the map, after the removal has ended.
  A purge then needs free bytes for the log, the flush and the compaction. The [stall of opens](opens-stall-on-full-metadata-disk.md) shares only this second part.
- **Recovery.** Not by itself, and not by deleting files of the cluster. After 40 MB of another file on that disk were deleted, it recovered in 4 s without a restart, and `fsck` was clean. Enlarging the disk was not tested.
- **Rejected by calculation.** Smaller constants, or a division by the number of shards. A bound that fits 50 MB would skip the trash on disks with gigabytes free.
- **Not tried.** Bounding the allowances by the free bytes of the shard's replicas. The shards know only the three states, so the map would need a new field.
- **Test.** `test_trash_is_purged_from_a_metadata_disk_without_free_bytes`, expected to fail. It covers the second part only, because the first is a race with the map.
