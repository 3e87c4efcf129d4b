# A failed close kept the contents from before `O_TRUNC` for the whole session

A lead from a model that did not write the code, confirmed in the simulator.

**Symptom.** A close failed with ENOSPC. The file was then rewritten and protected. A later `lost restore` returned the contents from before the failed
close, not the last protected ones.

**Cause.** The last commit tells the shard of the close. The client discarded that flag with the commit. A separate request was not repeated after an outage,
and a lost lock refused it.

**Fix.** The client sends the request without lock fences, and repeats it until the shard answers. It follows any mark of the failed save, so a marked file keeps its snapshot.

**Test.** `TruncatedFile.FailedCloseLetsLaterContentsBeRetained`.
