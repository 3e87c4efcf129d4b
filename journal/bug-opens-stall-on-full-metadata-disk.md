# Opens for reading stall on a metadata disk with 0 free bytes

Found by a model that did not write the code. Open.

- **Symptom.** Another program filled the disk of the only metadata node, including its released reserve. `cat` of 1,000 files stopped after about 125, until space was freed.
- **Cause.** The first open of a file waits for a log write, so reads use up the log's remaining space.
- **Rejected.** Opening without that write: after a failover, a paused client could lose a file that it has open. No other fix was attempted.
- **Test.** `test_files_open_on_a_full_metadata_disk`, expected to fail.
