# `put_file` stored an empty copy of a file in `/proc`

**Found by:** a model that tested the fix of K3.

**Symptom:** `fs.put_file("/proc/cpuinfo", ...)` stored 0 bytes without an error. A file in `/sys` failed with "shrank".

**Cause:** `RIDGE_UPLOAD` took `st_size` for the length.

**Fix:** a file that reports at most 1 MiB is read to its end, and then stored with one put. Beyond 256 MiB that fails with
`EFBIG`. A file that reports more is stored up to its size at the open, as by `ridge cp`.

**Test:** `test_upload_does_not_trust_reported_size` in `api/test_fsspec_consistency.py`.

**Cost:** such a file is held in memory.
