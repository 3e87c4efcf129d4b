# A background save published a header before its records

**Found by:** a model that did not write the code. Readers of a growing netCDF or HDF5 file on another mount got zeros for about 40% of the last records.

**Cause:** the write-back check saved the idle first chunk, with the record count, and skipped the chunk that was being filled.

**Fix:** the check also seals each buffer with a write that is older than one that it seals.

**Cost:** a stream whose header is rewritten is saved in pieces, which resync folds later.

**Test:** `test_header_is_not_saved_before_its_records`, which failed without the fix.
