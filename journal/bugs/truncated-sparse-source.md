# `cp` took the truncated end of a sparse file for a hole

**Found by:** a model that did not write the code, by reading it.

**Symptom:** the copy had the earlier size, with zeros in place of the removed data.

**Cause:** `SEEK_DATA` gives ENXIO both in a final hole and beyond the end.

**Fix:** the size is checked after ENXIO, and the copy fails as it does after a short read.

**Test:** `LocalSource.TruncatedTailIsNotAHole`, which failed before.

**Cost:** one `fstat` for each seek in a final hole.
