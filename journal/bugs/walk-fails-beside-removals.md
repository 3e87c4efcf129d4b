# Recursive commands failed beside removals

**Found by:** a lead of a model that did not write the code.

**Symptom:** `policy set -r` and `quota get -r` exited with 3 if a subdirectory was removed between its listing and its visit.

**Cause:** each command had to handle that case itself, and these did not.

**Fix:** the shared walk omits an entry whose inode is gone, after checking that its name is gone too. A replaced file still fails, because its successor was not visited.

**Test:** `test_recursive_command_skips_removed_entries`. Its cases for these two commands failed before.

**Cost:** one lookup for each removed entry.
