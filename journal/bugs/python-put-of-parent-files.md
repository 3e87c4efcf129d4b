# `put` of files in the parent directory left its destination

**Found by:** a model that did not write the code.

**Symptom:** with fsspec 2022.11, `fs.put("../*.nc", "/project/output/")` overwrote `/project/a.nc`.

**Cause:** for an existing destination, that version appends the last component of the sources' common directory, here `..`.

**Fix:** the destinations are computed from paths without `..`. The first attempt used `abspath`, which also removed `.`, so `put("./*")`
wrote into a subdirectory. Another model found that (`test_put_does_not_append_the_working_directory`).

**Test:** `test_sources_in_the_parent_directory_stay_inside_the_destination`, whose `put` cases failed before.

**Cost:** none.
