# L1: resync needed far more space than was reserved

Found by a model that did not write the code.

**Symptom.** Resync stored 350 times the data of a strided file, filled the cluster and never finished. Tiny files were accepted
without space for their copies.

**Cause.** A fold stored every hole below 4 KiB as zeros. The reservation counted neither those zeros nor the overhead of a blob.

**Fix.** A fold fills all such holes only if that adds at most half of the data, and otherwise only as many as the range limit of a layer
requires. The shard's reservation and the writer's estimate include the zeros and 64 bytes for each blob.

**Test.** `FullCluster.StridedFile*` and `FullCluster.ReservationCoversTheOverheadOfTinyBlobs`.

**Cost.** A strided chunk keeps up to 4,096 ranges in its record after a fold, instead of 2,048. Not measured.
