# A test of a restore raced with the deletion of its backup's blobs

Found by a CI run on an overloaded host: `test_listing_has_the_restored_sizes_of_open_files` failed, because `repair wait` reported 182 lost files.

The fault was in the test. It overwrote its files after the backup, and the earlier blobs are deleted 4 to 8 s after the new contents are protected.
A restore then rightly lists such files as lost. With a delay of 14 s before the restore, both cases of the test failed.

The test now pauses resync after the backup, so the earlier contents are retained. With the same delay, both cases passed. Its assertions are unchanged.
