# A metadata node with an erased directory counted as a replica

Found by a model that did not write the code.

- **Symptom.** `wait-to-stop` allowed the stop of another node 100 s after the erasure.
- **Cause.** The node wrote to its open log file, and opened no other for that long.
- **Fix.** Each thread checks every 2 s that the file `node` and its log exist, and otherwise ends the process.
- **Test.** `test_node_stops_after_its_files_are_deleted`.
- **Cost.** One open and one listing for each check.
