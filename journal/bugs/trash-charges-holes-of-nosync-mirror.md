# The trash charged a nosync mirror with its holes

**Found by** a model-run tester. It is in 0.5.0 too.

**Symptom.** A removed sparse file that stored 4 bytes skipped the trash. Two smaller ones purged the older files of their pool, on an empty cluster.

**Cause.** The trash uses the quotas' formula, which takes the size of a `nosync` mirror if that is larger. That size includes holes.

**Fix.** The charge of such a mirror is at most the file's allocated bytes, plus 8 MiB for each stored chunk in which the mirror is stale.

**Test.** `test_trash_keeps_a_sparse_file_with_a_nosync_mirror`.

**Remains.** The layout has no byte count for a mirror, so a stale chunk with few bytes still counts as a full one.
