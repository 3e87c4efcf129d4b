# A copy ended in zeros that its source never had

**Found by:** a model that did not write the code.

**Symptom:** 41 of 100 calls of `fs.copy` stored zeros while another thread of that client appended to the source.

**Cause:** the copy's size included buffered writes, but its bytes were those of the saved generation. No release had this code.

**Fix:** both come from the saved attributes. `ridge cp` has no buffered writes to its source, so it was not affected.

**Test:** `test_copy_omits_appends_that_another_thread_has_not_saved`, which failed before.

**Cost:** none.
