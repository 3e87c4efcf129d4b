# H2: a truncation aborted each leader in turn

Found by a model that did not write the code. A chunk had 7 MiB of layers and no space for a fold. Two truncations copied
them into both snapshots, the record passed the store's 16 MiB, and the client repeated the request at each leader.

**Cause.** The bound assumed one snapshot. It was also only in the leader's memory, so each term allowed one more write.

**Fix.** A chunk takes no patch at 4 MiB of copies, and key `L` keeps that fact across terms. A record that would still exceed
14 MiB, as one of format 3 can, makes its file give up the candidate snapshot.

**Test.** `StridedChunk.SnapshotsKeepTheRecordWithinTheValueLimit`.

**Cost.** One new key kind. Writers of a chunk that cannot be folded get their error earlier. Speed was not measured.
