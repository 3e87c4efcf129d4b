# A node of 0.4.0 with a full disk did not start

- **Found by** a model-run check of 0.5.0.
- **Symptom.** The upgraded node exited with ENOSPC.
- **Cause.** It raised the version in the file `node` before it released a reserve.
- **Fix.** It releases the start reserve of thread 0 first.
- **Tests.** `test_node_of_0_4_0_starts_on_a_full_disk`.
- **Cost.** None known.
