# A Python file had a wrong position after an append

**Found by:** a model that compared random calls with those on a local file.

**Symptom:** in the modes `ab` and `a+b`, after a seek or a truncation and then a write, `tell` was wrong, `read` returned
other bytes, and `truncate()` cut at the wrong offset.

**Cause:** the write went to the end, but the position advanced from its old value.

**Fix:** an append reads the size first, and leaves the position after its bytes. Reading the size afterwards could raise
an error for a write that took effect. Beside other appenders the final offset is decided only at the commit.

**Test:** `test_random_calls_match_local_file` in `api/test_fsspec_consistency.py`.

**Cost:** one read of the attributes for each unbuffered append, or each flush of the buffer; not measured.
