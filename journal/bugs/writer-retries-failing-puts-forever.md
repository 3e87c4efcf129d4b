# A writer retried forever if each put failed after progress

Found by a model-run check of [790](../790-timeouts-and-progress.md). No release has it.

**Symptom.** On a link that corrupted large packets, or reset each connection after 1.5 MB, `fsync` had not returned after 170 s. It used to give EIO after 60 s.

**Cause.** Each failed put that had made progress restarted the 60 s of retries. An error reply counts as progress too.

**Fix.** Failed puts restart the period at most four times for one stripe, or for one chunk with immediate sync.

**Cost.** After the fifth such failure, a writer has only the rest of its 60 s.

**Test.** `Overload.WriterFailsIfEachPutFailsAfterProgress`.
