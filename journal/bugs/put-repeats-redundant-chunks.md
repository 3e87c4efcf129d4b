# A large put got ENOSPC when one server stopped near its end

Found by a model that did not write the code. A regression of [an earlier fix](put-commits-blobs-of-down-server.md); no release had it.

**Symptom.** On six servers of 200 MiB, a put of 512 MiB with 3+1 parity and immediate sync failed with ENOSPC in 6 of 7 runs.

**Cause.** The put stored every chunk with a blob on the down server again. That was most stripes, and their first blobs still took space.

**Fix.** With immediate sync, a down target repeats only the chunks that it makes unreadable. The put's layout is a hint, and the commit discards
redundancy for which an existing file has no mirror. So a commit marks each chunk that depends on its redundancy. The shard refuses to discard that, and the put starts again.
A first fix fetched the layout in the client, which missed a change between that fetch and the commit.
The loop also had no bound beside a flapping server. It now fails after 8 attempts, with the destination unchanged; that bound has no test.

**Tests.** `InterruptedUpload.PutKeepsChunksThatParityMakesReadable` fails without the fix, and `PutDoesNotRelyOnParityThatTheExistingFileDiscards` without the layout check.

**Cost.** Such a file is degraded until the server returns or is repaired, but [stays protected](immediate-put-returns-unprotected.md).
