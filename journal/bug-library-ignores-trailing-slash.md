# The C API removed or replaced a file through a path with a trailing slash

**Found by:** a model that did not write the code, by reading it.

**Symptom:** removing `file/` succeeded, and a rename to `file/` replaced that file. Linux gives ENOTDIR.

**Cause:** the resolution of a parent ignores trailing slashes, and these requests did not check them.

**Fix:** they now require a directory.

**Test:** `test_trailing_slash_requires_a_directory`, whose four refusals failed before.

**Cost:** one lookup for such a path.
