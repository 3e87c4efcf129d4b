# B2: `server remove` failed targets that it had not drained

Found by a model that did not write the code.

**Symptom.** `server enable`, `disk attach` or a restart with a new disk during the wait made the command declare targets
with blobs lost, and exit with 0.

**Cause.** The root group applied the removal to whichever targets the server had at that moment.

**Fix.** Each target stores the epoch at which its drain began. The removal carries the epoch before its wait, and the root
group refuses it unless every target has been draining since then.

**Rejected or wrong.** Draining again automatically would override the operator's `server enable`.

**Test.** `test_removal_refuses_a_target_that_it_did_not_drain`.

**Cost.** The command must be repeated in those cases. One stored field and one protocol field.
