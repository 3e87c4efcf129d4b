# Sparse files wrapped the cluster's logical bytes

Found by a model-run check of 0.5.0.

**Symptom.** With 16 sparse files of 2^60 bytes, `ridge status` showed 0 logical bytes.

**Cause.** A shard's count and the sum over the shards had 64 bits.

**Fix.** A shard counts the carries of its logical and unprotected bytes, and stores them since format version 6. The reported counts and their sums stop at 2^64 - 1.
A count that had wrapped before the upgrade stays too low until those files shrink.

**Cost.** Two comparisons for each change of a file.

**Test.** `test_logical_bytes_saturate`.
