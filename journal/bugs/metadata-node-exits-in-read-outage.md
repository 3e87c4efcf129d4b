# A metadata node exited during a read outage of its disk

Seen once by a model that did not write the code.

- **Symptom.** The node stayed down after the disk worked again.
- **Cause.** A failed read makes the process restart itself. If the outage lasted, it could not open its files `lock` and `node`, which ends a start.
- **Fix.** A process that has restarted itself repeats that opening while it fails with an I/O error. A start by the operator still fails at once.
- **Test.** `test_node_survives_a_read_outage_of_its_disk`.
- **Cost.** None.
