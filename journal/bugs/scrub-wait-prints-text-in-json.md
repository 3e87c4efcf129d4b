# `scrub wait --json` printed text

Found by a model that did not write the code.

**Symptom.** With a failed save in the cluster, a line of text followed the object.

**Cause.** The command cleared `is_json` to keep the wait for the repair from printing a second object.

**Fix.** Under `--json` that wait prints nothing. All other writes to standard output were read: only `top --watch` on a terminal also wrote something else, the sequence that clears the screen.

**Test.** `test_json_of_scrub_wait_has_no_text`.

**Cost.** None.
