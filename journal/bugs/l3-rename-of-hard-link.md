# Renaming a hard link gave EDQUOT

**Found by:** A model that did not write the code.

**Symptom:** A rename within one directory failed in a nearly full tree.

**Cause:** It was checked as a move from the directory of the file's oldest link.

**Fix:** The trees that already have the renamed link are exempt too.

**Tests:** `test_renaming_an_uncharged_link_needs_no_quota`.

**Cost:** Not measured.
