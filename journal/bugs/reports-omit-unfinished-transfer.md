# `lost list` and `status` omitted the unreadable bytes of an unfinished split

Found by a model that did not write the code.

**Symptom.** With a server down, both omitted a large split-off file until its transfer had ended. The [fix of H7](h7-restore-and-split-of-large-files.md) caused this.

**Cause.** A copy that has not moved yet belongs to no mirror of the source, and to no chunk of the destination.

**Fix.** Both wait briefly for the shard's transfers, and otherwise say that their answer is incomplete.

**Test.** `ChunkTransfers.ReportsSayThatTheyAreIncompleteDuringASplit`.

**Cost.** During a long transfer, `lost list` exits with 1 and the counts of `status` are lower bounds, even if nothing is damaged.
