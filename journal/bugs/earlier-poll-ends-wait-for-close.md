# An earlier poll of a quota ended the wait for a close

Found by a model that did not write the code.

**Symptom.** One mount removed a file that another had open, and wrote a file that fitted. Ten seconds later the other mount closed the file, and its next write gave EDQUOT at once.

**Cause.** [The wait for close reports](../801-shares-of-shared-state.md) ended 8 s after any poll had first seen the file, even if no write had waited.

**Fix.** The 8 s begin with the first write that waits.

**Test.** `test_write_waits_for_the_close_of_a_file_removed_earlier`.

**Cost.** The first EDQUOT that files without a name cause always takes 8 s.
