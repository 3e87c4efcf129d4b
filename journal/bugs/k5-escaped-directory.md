# `fs.rm("/q?/*")` emptied `/q.` instead of `/q?`

**Found by:** a model that tested the fix of K5.

**Symptom:** a pattern below an existing directory with `?` or `*` in its name matched another directory, or nothing.
Related: `fs.rm("[!a]*")` removed the names that begin with `a`.

**Cause:** the fix of K5 escaped the directory as `q[?]`. fsspec 2022.11 replaces `?` and `*` inside brackets too, and has
no negated sets.

**Fix:** fsspec's `glob` runs on a view whose root is the literal directory, so nothing is escaped. A negated set is
refused before fsspec 2023.12. A matcher of our own was rejected, because the meaning of `**` depends on fsspec's version.

**Test:** `test_existing_directory_in_pattern_is_literal` and `test_negated_set_does_not_remove_its_members` in
`api/test_fsspec_consistency.py`, run with fsspec 2022.11 only.

**Cost:** none known.
