# Repair took more redundant files first

Found by a model-run check.

**Symptom.** After one server had failed, all 78 files of 4+2 waited until 29,000 files of 4+3 were repaired.

**Cause.** The scan of a failed target ordered a file by its fault tolerance only if it had lost two units, or if other work was queued.

**Fix.** It orders every file, which removes both conditions.

**Test.** `scripts/simulate --repair-order` has runs with two policies and one failure.
