# A failed or skipped copy destroyed the existing file

**Found by:** a model that did not write the code.

**Symptom:** a download onto a disk that failed at write-back, `cp -n` beside a new local file, and an interrupted
stream above 32 MiB each lost the destination's contents.

**Cause:** the temporary file was renamed before it was synced, the rename ignored `-n`, and the stream truncated its
destination. A link or device also unlinked the old name before it was created.

**Fix:** the sync precedes the rename, which uses `RENAME_NOREPLACE` for `-n`. Special files are renamed too. A large
stream over an existing file is buffered in an unnamed file, from which one put reads.

**Test:** `test_copy_atomicity.py`.

**Cost:** such a stream is written twice, and needs space, quota and permission for the second file. Each download waits
for its own sync. Not measured.
