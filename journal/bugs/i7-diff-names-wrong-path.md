# I7: `backup diff` named a path that the restore did not have

Found by a model that did not write the code.

**Cause.** The diff ignored cross-shard transactions that were decided but not yet applied in the backup. A restore completes them.

**Fix.** The diff applies their link changes and new directories.

**Test.** `test_diff_names_files_that_were_being_renamed_by_their_restored_paths`.

**Cost.** Not measured.
