# The close of a compressed file hid its failed save

Found by a model-run check of 0.5.0.

**Symptom.** `with fs.open(path, "wb", compression="gzip")` ended normally although the save failed at a quota.

**Cause.** fsspec returns the compression layer, and no such layer closes the file below it. A finalizer did, and dropped the error.

**Fix.** `CompressedWriter` closes both. Replacing `close` on the layer itself was rejected: that makes a reference cycle, so a dropped file would be saved only by the garbage collector.

**Test.** `test_failure_is_flagged_unless_close_raises_it`, for gzip, bz2, xz and zip.
