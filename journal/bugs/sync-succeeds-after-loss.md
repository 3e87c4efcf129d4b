# `fsync` succeeded although its bytes were already lost

Found by a model that did not write the code.

**Symptom.** A write was saved in the background, and its servers were wiped and failed. `lost list` named the file, but `fsync` and `close` returned 0.

**Cause.** Delayed sync checked nothing after the commit. With immediate sync, the exception for earlier losses also covered the caller's own bytes.

**Fix.** The writer records the ranges that each handle has committed since its last successful sync. If a target has failed, restarted or joined since,
the sync reads those chunks' records, and fails if one of those bytes is lost. It fails until they are written again. Other losses do not affect it.

**Open, from this fix:** mapped stores count for every handle that may have a mapping, and a sync clears only its own record (`known_issue_idle_handle_after_loss`).
The record has no bound: 200,000 ranges took about 8 MiB. A model that did not write the code found both, and no fix was tried.
Delayed sync broke no promise, because the loss was listed, but gets the same check: the program can still write its data again.

**Test.** `InterruptedUpload.SyncFailsUntilItsLostBytesAreWrittenAgain`.

**Cost.** Memory for the unsynced ranges, and one request for each page of chunks after such a change of the cluster map. A caller without read permission
cannot get the records, so after such a change its sync fails if any chunk of the file is lost. A loss that the client's map does not show yet is like one just after the call.
