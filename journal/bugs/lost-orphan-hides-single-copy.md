# An unlinked lost file hid a single-copy file from `resync wait`

**Found by:** the simulation, in 1 of 3,000 runs.

**Symptom:** `resync wait` reported no file with a single copy, although there was one.

**Cause:** that number is the unprotected files minus the queued ones. A lost file that is unlinked but still open is queued, and does not count as unprotected.

**Fix:** at most the lost files with a name are subtracted.

**Test:** `LostRestore.UnlinkedLostFileHidesNoSingleCopyFromTheWait`.

**Cost:** none.
