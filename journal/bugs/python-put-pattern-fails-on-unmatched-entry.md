# `fs.put(PATTERN)` failed because of an entry that the pattern cannot match

**Found by:** a model that did not write the code.

**Symptom:** `put("/scratch/run*/a.nc")` gave EACCES for `lost+found`, and `put("*.nc")` failed beside a looping or inaccessible link.

**Cause:** the fix for [omitted files](python-copy-omits-files.md) made the local walk raise its errors, and `glob` walked every entry.

**Fix:** only [matching directories](python-pattern-skips-linked-directories.md) are entered, and a link's error is raised only when
the copy enters or reads it. An unreadable directory that could hold a match is still an error.

**Test:** `test_pattern_ignores_an_unmatched_link_loop` and `test_put_reports_an_unreadable_directory`; both failed before.

**Cost:** none.
