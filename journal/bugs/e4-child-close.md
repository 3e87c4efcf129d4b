# A child's close consumed its parent's failed save

Found by a model that did not write the code.

**Symptom.** A writer forked a child that closed its inherited descriptors. The writer exited, and the file had its old bytes without a mark.

**Cause.** Any `close` of the description counted as the report.

**Fix.** A call did return the error, so the letter of the promise held. We count it as a bug: children close inherited descriptors in loops
that ignore errors. A `close` now counts only in the process that opened the file, or in one that wrote through the description.

**Test.** `test_close_of_a_child_does_not_report_the_failure_of_its_parent`.

**Cost.** None known.
