# An override left directory entries that could not be removed

Found by a model that did not write the code.

- **Symptom.** An override of one shard discarded directories whose entries were in an intact shard. A listing of the parent with attributes failed, and the
  entries could not be removed.
- **Cause.** `plan_unlinking` took a missing directory for a concurrent change, and retried. A listing failed if an unchanged name had no inode.
- **Fix.** An unchanged entry of a missing directory is removed, as that of a missing file already was. Listings with attributes omit such entries, and
  `ridge rm -r` takes the type from the entry.
- **Rejected.** Listing the entry with empty attributes: a copy could take it for an empty file.
- **Test.** `TwoShardIncarnations.EntryOfADiscardedDirectoryIsRemovable`.
- **Mounts.** The kernel removes only a name that it can look up. Its repeated lookup now gets placeholder attributes, so `rmdir` and `unlink` work, and `stat` still fails
  (`test_name_of_a_discarded_directory_is_removable`).
- **The reverse case.** What had been renamed into a discarded directory had no path, and kept its space. A directory among these also stalled every change of a quota,
  because its missing parent was taken for a concurrent move. `ridge fsck` now moves such inodes to `/lost+found`, in a transaction that locks the old name
  (`TwoShardIncarnations.FsckRelinksWhatWasMovedIntoADiscardedDirectory`).
- **Rejected.** Deleting them automatically, as the earlier test expected. One discarded rename would then destroy a whole tree of intact files.
