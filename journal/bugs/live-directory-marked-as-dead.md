# A live directory listed as empty after two racing renames

Found by a model-run check.

**Symptom.** One mount repeats `rename("next", "current")` while another moves `current` away. Afterwards the moved directory listed as empty through the first mount's descriptors and working directories, for good. `rmdir` had the same race.

**Cause.** The request had only names. The shard replaced nothing, or another directory, and the kernel set `S_DEAD` on the one that its lookup had found.

**Fix.** [The request names that directory](../731-names-decided-in-the-mount.md), which also gives the cost.

**Tests.** `test_directory_that_is_moved_during_its_removal_stays_usable`, and the planted bug `change-ignores-kernel-directory`.
