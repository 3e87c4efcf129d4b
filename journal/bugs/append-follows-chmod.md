# A private append of another mount became readable

Found by a model-run check of the released programs.

**Symptom.** One mount appended to a file of mode 0600. Another then truncated and rewrote it, and set the mode 0644. The appended bytes followed, and all users could read them.

**Cause.** With several writers an append has no range lease, so no change recalls it.

**Fix.** Such an append is saved before it returns, unless all users may already read the file. Saving it at the `chmod` would not help: it would still follow the truncation. A shared lease for appends would keep them buffered, but needs a new kind of recall.

**Test.** `test_private_append_precedes_the_truncation_of_another_mount`.

**Cost.** One commit for each append to a private file that several mounts have open for writing.
