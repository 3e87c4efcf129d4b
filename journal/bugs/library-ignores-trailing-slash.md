# The C API removed or replaced a file through a path with a trailing slash

**Found by:** a model that did not write the code, by reading it.

**Symptom:** removing `file/` succeeded, and a rename to `file/` replaced that file. Linux gives ENOTDIR.

**Cause:** the resolution of a parent ignores trailing slashes, and these requests did not check them.

**Fix:** they now require a directory.

**Test:** `test_trailing_slash_requires_a_directory`, whose four refusals failed before.

**Cost:** one lookup for such a path.

**Also found by such a model:** `ridge_open_unnamed("file/")` and `ridge_publish` replaced the file. The open now gives EISDIR, as `ridge_open` does.
A file opened with `O_RDONLY | O_TRUNC` accepted changes, because the truncation needs write access; the API now checks the access mode.
The tests are `UnnamedFileRefusesTrailingSlash` and `ReadOnlyFileRefusesChangesAfterTruncatingOpen`.
