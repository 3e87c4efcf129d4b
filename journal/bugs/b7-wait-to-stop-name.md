# B7: `wait-to-stop` skipped the storage checks

Found by a model that did not write the code.

**Symptom.** For a storage server with the name of a metadata node, it exited with 0 while the server had the only copies of
files.

**Cause.** It checked only the first node with that name. For the same reason it used the removed entry of a metadata node
that had joined again.

**Fix.** It checks every node with the name.

**Test.** `test_wait_to_stop_checks_a_server_with_the_name_of_a_metadata_node`.

**Cost.** None.
