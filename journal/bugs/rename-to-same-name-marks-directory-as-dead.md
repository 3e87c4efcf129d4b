# A live directory listed as empty after a rename to its own name

Found by a model-run check.

**Symptom.** One mount calls `rename("current", "current")` while another replaces `current`. The new directory then listed as empty on the first mount, for as long as the kernel kept its inode.

**Cause.** The kernel's two lookups of the name returned two directories, so it sent the rename. The shard changed nothing and succeeded, and the kernel set `S_DEAD` on the second directory.

**Fix.** The mount answers a rename of a directory to its own name with ESTALE, unless the target is a [temporary node](../731-names-decided-in-the-mount.md). The retry normally finds one directory, and sends no rename.
If the two paths lead through two nodes of one parent, the lookup of the target returns a temporary node at once. Earlier versions relied on the retry and gave ESTALE there, in `test_calls_through_moved_directories` and the `move-directory` simulation: an outdated path can already have used the retry.

**Test.** `test_rename_to_the_same_name_keeps_its_replacement_usable`. Its first versions opened the directory after the race, and mostly passed without the fix. It now holds the directory open throughout.

**Remaining.** By the code, the call gives ESTALE if the name is replaced during the retry too, by a directory that has entries and that the mount already knows.
