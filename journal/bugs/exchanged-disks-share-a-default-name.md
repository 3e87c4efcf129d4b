# Two metadata nodes without `name` could not exchange their disks

Found by a model-run check of [the fix for default names](default-names-follow-the-meta-list.md). No release has the bug.

**Symptom.** After the exchange, the second node exited at each start with "the metadata node meta-3 is already running".

**Cause.** The first node took the name of its new address. The second took the name that the map had for its id, which was the same.

**Fix.** A node does not take the name of its id if another member has it. It selects one as a new node does.

**Test.** `test_nodes_with_default_names_exchange_their_disks`.

**Cost.** None.
