# A metadata node refused a second name of its address

- **Found by** a model-run check of 0.5.0.
- **Symptom.** It exited with "is already running".
- **Cause.** The root group's probe of the earlier address reached the requester.
- **Fix.** A probe's reply has the node's configured address. If that is the requested one, the node is not its own rival.
- **Tests.** `test_node_takes_a_second_name_of_its_address`.
- **Cost.** It needs format version 6.
