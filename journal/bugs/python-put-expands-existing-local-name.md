# Python's `put` took an existing local name for a pattern

**Found by:** a model that did not write the code.

**Symptom:** `put("t[1].nc", ...)` stored the contents of `t1.nc`, and a list silently left out `u[2].nc`. With a current fsspec,
`copy` and `get` of such a name made the destination a directory.

**Cause:** `AbstractFileSystem.put` expands with its own `LocalFileSystem`. `copy` and `get` select their rules with `has_magic(source)`.

**Fix:** `put` pairs paths through `AbstractFileSystem.copy`, with the store's rule for patterns applied to local paths. If a source
is not a pattern, fsspec gets it without its special characters, and `PairVisitor.expand_path` returns the real names.

**Rejected:** `glob.escape`. fsspec 2022.11 expands the matches of a recursive pattern again.

**Test:** `test_existing_source_is_not_a_pattern`, which failed before with fsspec 2022.11 and 2026.9.
