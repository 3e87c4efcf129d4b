# The status page showed outdated states

**Found by:** a review of the journal.

**Symptom:** a removed server kept its cell, the details line kept "up", the page stayed green for 17 s without an
answer, "time left" was 0 s with unprotected files, and submitting the form dropped a newline from the path.

**Cause:** cells were only added, the details were set only on focus, the timeout started with the next request, an
empty queue counted as finished, and a text field cannot hold a newline.

**Fix:** each refresh trims the cells and updates the details. A timer runs from the last answer. The time is "unknown"
in that case, and an unchanged field is not submitted.

**Test:** `test_status_page.py`.

**Cost:** none.
