# Python's `copy` wrote two sources to one destination

**Found by:** a model's review of the open bugs.

**Symptom:** with a current fsspec, `fs.copy(["/a/x", "/b/x"], "/d/")` wrote both files to `/d/x` without an error. So did `put` and `get`.

**Cause:** fsspec keeps only the base names of a list of sources. Version 2022.11 keeps their paths below the common parent.

**Fix:** `PairVisitor` first checks all pairs of such a call, and raises `ValueError` as `mv` does. Two directories may still merge.

**Test:** `test_sources_with_one_base_name_do_not_overwrite_each_other`. Its three cases failed before, but only with a current fsspec.

**Cost:** a list of sources with one destination is expanded twice; not measured.
