# A2: `lost restore` rolled back readable files

Found by a model that did not write the code.

**Symptom.** A failed server returned with its disk. `lost restore` then discarded contents that `cat` had just read.

**Cause.** The shard trusted the file's stored count of lost chunks, which changes only when the recheck reaches the file.

**Fix.** The transaction assesses the chunks against the present map. Blobs that are marked as missing on a target that is up
but not yet verified make it answer `kBusy`. Unreadable bytes in a chunk that has not changed since the snapshot no longer
justify a restore.

**Test.** `LostRestore.IsRefusedBeforeTheShardHasRecheckedAReturnedServer`.

**Cost.** A restore can wait for the verification of a returned server. Not measured.
