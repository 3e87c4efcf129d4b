# Names with brackets were expanded as patterns

**Found by:** a model that did not write the code.

**Symptom:** Zarr 3 kept old chunks of `T [K]`, and creating `run[1]/a.zarr` deleted `run1/a.zarr`.

**Cause:** fsspec passes names and patterns in one parameter, and `rm` expanded every path with a bracket.

**Fix:** a path that exists is a name. Otherwise `rm` needs `*` or `?` to see a pattern; the other methods also accept
brackets in the last component, which fsspec's own tests require. Preferring an existing name alone is not enough,
because Zarr removes names that do not exist. A missing name with `*` or `?` cannot be told from a pattern.

**Test:** `test_brackets_in_names_are_literal` in `api/test_fsspec_consistency.py`.

**Cost:** `fs.rm("a[12]")` needs `fs.rm(fs.glob("a[12]"))`.
