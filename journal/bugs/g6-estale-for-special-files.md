# ESTALE for a replaced symbolic link or an unlinked FIFO

**Found by:** A model that did not write the code.

**Symptom:** `lstat` of a link that another mount replaces, and `fstat` of an open, unlinked FIFO, gave ESTALE.

**Cause:** The kernel opens these without a request, so the shard deletes them with their last name.

**Fix:** The mount keeps their last attributes while the kernel references them, and reports those with a link count of 0.
`fchmod`, `fchown` and `futimens` change that copy. At first `lstat` got the count of 0 too. It now gets the count of its lookup. So does the `fstat` of a
caller that the mount cannot inspect, for 10 s after a lookup.

**Tests:** `test_fstat_of_an_unlinked_special_file`, `test_fchmod_of_an_unlinked_fifo` and `test_lstat_of_a_link_that_is_being_replaced`.

**Cost:** One table entry for each such inode in the kernel's cache. Not measured.
