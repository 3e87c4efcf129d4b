# The repeated upload of a large put met the quota of its first attempt

Found by a model that did not write the code.

**Symptom.** After a mirror change and a failover, a put of 32 GiB under a quota of 45 GiB gave EDQUOT. The [staging files](m8-oversized-put.md) caused this.

**Cause.** A new leader keeps the refused staging file until every session has reported its open files.

**Fix.** The client truncates that file before it uploads again.

**Test.** `InterruptedUpload.RepeatedPutFreesTheQuotaOfItsFirstAttempt`.

**Cost.** None.
