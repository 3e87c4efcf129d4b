# A saturated link or disk gave EIO

Found by a model-run check.

**Symptom.** On a link of 24 Mbit/s, `ridge cp` of 320 MB failed for half of its files, in both directions. No node had failed.

**Cause.** The 30 s of a call and the 60 s of its retries included the wait behind other requests.

**Fix.** They count only the time without progress ([790](../790-timeouts-and-progress.md)). Read-ahead no longer cancels the prefetches of a waiting reader.

**Cost.** A Pong has a call id from format version 6 on. A call to a hung disk can fail later while its connection is saturated with replies. A writer waits as long as its targets answer `kBusy`.

**Test.** `RpcProgress.*`, `Overload.*` and `SlowReadAhead.FinishesThePrefetchesOfAWaitingReader`.
