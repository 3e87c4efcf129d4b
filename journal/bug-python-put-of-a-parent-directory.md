# `fs.put("..", DIRECTORY)` overwrote files outside that directory

**Found by:** a model that did not write the code.

**Cause:** fsspec appends the last component of a source to an existing destination, so the files went to `DIRECTORY/..`.

**Fix:** `put`, `get` and `copy` refuse such a source before they copy anything. The right result is ambiguous: `cp -r` copies
the directory's contents, and fsspec would otherwise create a directory of its name.

**Test:** `test_source_that_ends_in_two_dots_is_refused`, which failed before.

**Cost:** none.
