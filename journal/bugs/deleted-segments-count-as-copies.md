# Deleted segment files counted as good copies

Found by a model that did not write the code.

- **Symptom.** After another program had deleted segments, their files stayed "protected" until a read or scrub.
- **Cause.** The probe of a disk looked only at the superblock.
- **Fix.** Each probe also lists the directory, and marks the blobs of absent segments as damaged in one scan of the index.
- **Test.** `test_deleted_segments_do_not_count_as_copies`.
- **Cost.** One listing for each target every 4 s.
