# One segment that could not be opened kept its target closed

Found by a model that did not write the code.

- **Symptom.** After a restart, all files of the disk were unreadable.
- **Cause.** Recovery returned the segment's error.
- **Fix.** After an I/O error the segment is kept, and only its blobs are missing. Wrong permissions and a lack of descriptors still fail the opening.
- **Test.** `test_segment_that_cannot_be_opened_leaves_the_others_readable`.
