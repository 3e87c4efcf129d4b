# `mirror split --dry-run` succeeded where the split failed

**Found by:** a model that did not write the code.

**Symptom:** the dry run ignored the permissions and quota of the new file's directory, and an existing name.

**Cause:** it ran only the layout's part of the decision.

**Fix:** it first runs the real creation up to the deciding transaction, and aborts it there.

**Test:** `test_split_dry_run.py`.

**Cost:** a dry run across shards prepares and aborts a transaction; not measured.
