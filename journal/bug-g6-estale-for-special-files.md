# ESTALE for a replaced symbolic link or an unlinked FIFO

**Found by:** A model that did not write the code.

**Symptom:** `lstat` of a link that another mount replaces, and `fstat` of an open, unlinked FIFO, gave ESTALE.

**Cause:** The kernel opens these without a request, so the shard deletes them with their last name.

**Fix:** The mount keeps their last attributes while the kernel references them, and reports those with a link count of 0.
`fchmod` and `futimens` of such an inode still give ESTALE.

**Tests:** `test_fstat_of_an_unlinked_special_file`, and `test_fchmod_of_an_unlinked_fifo`, expected to fail.

**Cost:** One table entry for each such inode in the kernel's cache. Not measured.
