# One wrong read during a recovery discarded intact blobs

Found by a model-run check of 0.5.0 on real processes.

- **Symptom.** A read that returned zeros once made the recovery write a footer without the records, and truncate the segment.
- **Cause.** The scan read once. The rewrite of the last batch had a worse form of the fault, which the report lacked: it wrote back bytes that it had not verified.
- **Fix.** The scan is repeated from the first bytes that are neither a record nor padding, and the results are united. The rewrite verifies what it writes.
- **Test.** `test_one_wrong_read_at_the_start_discards_nothing`, for each of the two reads.
- **Cost.** After a crash the hole at the end of an open segment is read twice. A second scan of every segment was rejected, because it doubles the recovery of a rotating disk.
