# The trash dropped names of a file, and all names on a full metadata disk

Found by a model that did not write the code.

- **Symptom.** Two trees with 600 links to one file were removed. The restore of the first returned 400 names, with exit code 0. On a full metadata disk, `rm` deleted for good.
- **Cause.** The inode lists its removed names, and the list has a bound. A full disk made removals skip the trash, and purged all of it.
- **Fix.** The inode only counts the names beyond its list. A full disk purges the oldest entries and keeps 1 MiB of each shard, and new removals enter [within a bound](removal-fills-a-full-metadata-disk.md).
- **Rejected.** An index of names by inode: a purge for space would need many transactions. The unlisted entries of a purged file are hidden instead, and expire as usual.
  Keeping the whole trash on a full disk: no removal would free it. 4 MiB for each owner: 100 owners on 64 shards would keep 25 GiB.
- **Test.** `ManyNames.*`, `test_trash_keeps_all_names_of_a_file`, `test_removal_on_a_full_metadata_disk_can_be_restored`.
- **Cost.** Three fields of format version 6. A full disk keeps 1 MiB for each shard, until the expiry or `trash purge`.
