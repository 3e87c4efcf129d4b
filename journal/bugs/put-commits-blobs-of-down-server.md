# A put replaced a readable file with blobs on a down server

Found by a model that did not write the code.

**Symptom.** A server was wiped near the end of an upload. `cp` exited with 0 seconds after that server was marked as down, and the file was unreadable.

**Cause.** A put stored a chunk again only if its target was failed or draining.

**Fix.** It also does so if the target is down. After an upload of 1 s or more it first fetches the map, because the process may have been paused. A put above 32 GiB
[checks its staging file](publish-with-lost-bytes.md), and repeats the upload. A server that is not yet marked as down at the commit is like one that is lost just after it.

**Tests.** `InterruptedUpload.PutStoresTheChunksOfADownServerAgain` and `OversizedPutStoresTheChunksOfADownServerAgain`.

**Cost.** One request to the root group for each such put. Not measured.
