# Overwrites of one file gave ENOSPC, and a lowered capacity stopped compaction (F9)

Both were found by model-run tests of 0.5.0.

## Overwrites

**Symptom.** Repeated overwrites of 32 MiB failed on an otherwise empty cluster of 384 MiB.

**Cause.** A client stored all queued versions of a chunk at once, up to its write buffer, and committed them in order. Later versions took the space that the first one needed.
No commit and no deletion could follow, so the writer did not wait.

**Fix.** A buffer is stored only once the queued buffers whose bytes it overwrites are committed.

**Cost.** Overwrites of the same bytes no longer overlap their stores. Each sealed buffer searches its file's queue, which for a small file has only that buffer.

**Test.** `test_overwrites_of_one_file_fit_in_an_empty_cluster`.

## Lowered capacity

**Symptom.** A target that stored more than its new `target_capacity` stayed full after nine tenths of its files were removed.

**Cause.** `select_segment` required the live bytes of a segment to fit into the unused capacity, which was zero.

**Fix.** They must fit into the file system. With an unchanged capacity, the compaction reserve already covers any segment.

**Test.** `test_deletions_free_space_after_the_capacity_is_lowered`.
