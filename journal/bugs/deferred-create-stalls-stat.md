# An unwritten deferred file stalled stat for 10 s

Found by a model that did not write the code, in [the marker of a create's reply](link-lowers-kernel-size.md). No release has it.

**Symptom.** With `deferred_creates`, a process created a file and had not written yet. Another process's `stat`, or another mount's save, took 10 s.

**Cause.** The getattr of a deferred file has its own reply path, which overwrote the marker. Later replies waited for that marker until the timeout.

**Fix.** That getattr ends the wait, whichever thread sends it. A lookup of the name sends the create first, so the kernel can have a file that is still deferred only from the create's reply.

**Test.** `test_fstat_of_an_unwritten_file_does_not_block_its_lookup`.

**Cost.** None.
