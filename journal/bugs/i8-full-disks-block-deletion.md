# I8: once a backup existed, full file systems blocked deletion

Found by a model that did not write the code.

- **Symptom.** With every target's file system filled by other data, each change failed after 60 s.
- **Cause.** The page that unseals the change log relied on free space that nothing had allocated.
- **Fix.** A target preallocates the file `reserve` before it stores a page. The unsealing page renames it to a segment, which takes only such pages. Deleting the file to make room was rejected: the other program could take that space.
- **Test.** `test_files_are_deletable_on_full_file_systems_after_a_backup` and `RestoreTest.FullFileSystemsAllowDeletionsAlsoAfterARestart`.
- **Cost.** 8 KiB for each shard on each target that has a page.
- **Limit.** A copy-on-write file system such as ZFS does not preallocate.
