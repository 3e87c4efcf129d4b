# `fs.put("..", DIRECTORY)` overwrote files outside that directory

**Found by:** a model that did not write the code.

**Cause:** fsspec appends the last component of a source to an existing destination, so the files went to `DIRECTORY/..`.

**Fix:** `put`, `get` and `copy` refuse such a source before they copy anything. The right result is ambiguous: `cp -r` copies
the directory's contents, and fsspec would otherwise create a directory of its name.

**Test:** `test_source_that_ends_in_two_dots_is_refused`, which failed before.

**Cost:** none.

**The first fix was incomplete,** as another such model found. fsspec 2022.11 appends all that follows the common prefix of a list, so
`["run/a", "run/../grid"]` left the destination too. The pairs of a list are now checked first, and a destination with more `..`
components than the caller's is refused. `test_listed_source_with_two_dots_stays_inside_the_destination` failed before.
