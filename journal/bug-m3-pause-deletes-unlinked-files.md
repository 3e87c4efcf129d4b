# A pause deleted unlinked open files

It was a documented limit.

**Symptom.** After a pause of 30 s, reads of a client's saved scratch files gave ESTALE.

**Cause.** The expiry of a session released all of its opens.

**Fix.** An expired session keeps its orphans for 24 h. The orphan's record names its holders, so this survives failovers.
Files that are unlinked during the silence are not kept: removing the output of a killed job would otherwise free no space for a day.

**Test.** `Sessions.UnlinkedFileOfASilentClientLivesForTheRetentionTime`, `test_unlinked_file_outlasts_the_session`.

**Cost.** The unlinked open files of a crashed client keep their space for 24 h. The orphan key has a value.
