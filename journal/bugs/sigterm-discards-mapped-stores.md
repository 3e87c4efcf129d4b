# SIGTERM discarded the stores of a live mapping

A lead from a model that read the code.

**Symptom.** A program stored into a shared mapping and the mount got SIGTERM. It exited with 0, and the file kept its old bytes.

**Cause.** The mount saved only its own buffers. The stores were still in the kernel's dirty pages.

**Fix.** The mount writes all pages back before it stops. If that takes over 60 s, it exits with an error.

**Test.** `test_sigterm_saves_the_stores_of_a_live_mapping`.

**Cost.** The stop waits for that write-back.
