# `rm -r` into the trash used the last bytes of a small metadata disk

Found by a model that did not write the code.

- **Symptom.** A disk of 200 MB had 64 shards and 120 MB of symbolic links. `rm -r` took its remaining 62 MB in 2 s. Each compaction then failed with ENOSPC, and the node stopped answering
  until 40 MB of another file on that disk were deleted.
- **Cause.** A removal into the trash writes the inode again. The allowances of `TrashShares::has_room` were constants for each shard: 8 MiB for each owner on a filling disk, and 1 MiB on a full one.
  Their sum did not depend on the free space, and the disk's state reached the shards through the map, after the removal had ended.
- **Fix.** Each metadata thread [measures its own disk](../925-trash-budget.md), and bounds the growth of the trash by the result.
- **Test.** `test_trash_of_many_shards_fits_a_small_full_metadata_disk`. Without the fix, the trash takes all 51 MB of links beside 25 MB of free space.
- **Cost.** One `statvfs` for each thread every 500 ms, or every 50 ms below 1 GiB of free space. On a full disk with less than 8 MiB free for each shard, more removals skip the trash.

**Open.** A leader does not know the free bytes of a follower, so a follower with a much smaller disk has only the constant allowances.
Equal disks can still be exhausted too. With three nodes on 200 MiB each and 100 to 120 MB of links, a node had not recovered after 35 or 75 s in 4 of 59 runs. The two logs that were read showed compactions that failed with ENOSPC.
A disk that has no free byte for these reasons, or because of another program, cannot purge its trash: that needs space for the log, the flush and the compaction.
`test_trash_is_purged_from_a_metadata_disk_without_free_bytes` shows this, and is expected to fail.
