# A backup reused an existing partial file

**Found by:** a model that did not write the code. The backup kept that file's owner and mode, or overwrote the target of a symbolic link.

**Cause:** it opened and truncated `FILE.partial`.

**Fix:** it removes that name unless a running backup has locked the file, and creates its own with `O_EXCL`. There is no cost.

**Test:** `test_backup_does_not_reuse_a_partial_file`.
