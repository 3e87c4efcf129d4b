# B1: blobs were committed onto removed servers

Found by a model that did not write the code.

**Symptom.** `server remove`, or a drain and `disk detach`, ran beside an upload, a fold or a rebalance. All commands exited
with 0, and files were lost.

**Cause.** A commit checked only that its targets exist, and the wait saw only committed blobs. A drain also skipped the
blobs of a candidate snapshot.

**Fix.** The committing transaction refuses blobs on failed or draining targets, and for resync also on those that are down.
The refusal is in the shard's stored target marks, so a new leader with an older map keeps it. The wait makes each shard
adopt the map first, so it need not track work in flight. A refused writer refreshes its map and stores again; a put stores
only the affected chunks again before it commits. Candidate copies are moved like retained ones.

**Rejected or wrong.** Refusing only failed targets leaves the time between `repair wait` and `disk detach` open.

**Test.** `ServerRemoval` in `tests/simulation/files`, `Editor.DrainMovesTheBlobsOfTheCandidateSnapshot`, and the planted bug
`commit-onto-removed-target`.

**Cost.** Writes in flight at a drain are stored twice. One stored field and one protocol field. Not measured.
