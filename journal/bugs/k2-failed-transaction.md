# Writes after a failed transaction were discarded

**Found by:** a model that did not write the code.

**Symptom:** after a commit failed, later writes of the file system returned normally and never appeared.

**Cause:** fsspec 2022.11 leaves its transaction flag set if a commit or discard raises. A nested transaction also
dropped the outer one's files, and a forked child inherited the flag.

**Fix:** `RidgeTransaction` ends before it commits, saves all files before it names any, nests, and belongs to one
process.

**Test:** the transaction tests of `api/test_fsspec_consistency.py`.

**Cost:** none known.
