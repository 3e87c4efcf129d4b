# One unreadable block hid the whole last batch of a segment

Found by a model-run check of 0.5.0 on real processes.

- **Symptom.** After a restart, one unreadable 4 KiB block made up to 57 of 60 files lost.
- **Cause.** `rewrite_last_batch` read the batch in one piece, and dropped all of its records if that failed.
- **Fix.** It falls back to single blocks, as the scan does, and writes back the blocks of the records that it could verify.
- **Test.** `test_unreadable_block_of_the_last_batch_costs_one_file`.
- **Cost.** One more checksum pass over the last batch.
