# Waiting truncations used all notification threads

Found by a model-run check of [900](../900-stores-beside-a-truncation.md). No release has it.

**Symptom.** Beside 100 concurrent truncations of dirty mapped files, a `pwrite` to another mapped file waited for them: 2.5 s with a paused reader, and 60 s with paused storage. No byte was wrong.

**Cause.** The drop of a truncation's removed pages blocks its thread at a dirty page until the reply. Those drops took all 64 notification threads.

**Fix.** The pool has 128 threads, and at most 64 of those drops run at a time. So as many start at once as before.

**Test.** `test_write_to_a_mapped_file_returns_beside_blocked_truncations`, which failed before.

**Cost.** A mount can have 64 more threads. They start on demand.
