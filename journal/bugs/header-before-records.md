# A background save published a header before its records

**Found by:** a model that did not write the code. Readers of a growing netCDF or HDF5 file on another mount got zeros for about 40% of the last records.

**Cause:** the write-back check saved the idle first chunk, with the record count, and skipped the chunk that was being filled.

**Fix:** the check also seals each buffer with a write that is older than one that it seals.

**Incomplete at first:** a second tester showed that a buffer was still sealed alone at its memory limit, and that a commit could end inside a group.
The limits and the write budget now seal all buffers of the file, and a commit ends before a group that does not fit.

A third tester found the first chunk committed before the complete chunk that sealed it, so the two now form a group.

**Open:** a group above 2,048 chunks is still divided, with the header first. No fix was tried.

**Cost:** a stream whose header is rewritten is saved in pieces, which resync folds later.

**Test:** `test_header_is_not_saved_before_its_records` and `SaveOrder.*`, which failed without the fix.
