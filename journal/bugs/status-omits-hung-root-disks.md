# `down_meta_nodes` was empty while the root group's log disks hung

A lead of a model that did not write the code.

- **Cause.** Without the root group, `ridge status` listed only the nodes that did not answer. A node with a hung disk answers.
- **Fix.** The answer says whether a write of the log has been pending for 10 s.
- **Test.** `test_status_names_the_node_whose_log_disk_hangs`.
- **Cost.** None.
