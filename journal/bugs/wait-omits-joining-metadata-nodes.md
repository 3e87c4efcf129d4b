# `local up` and `metadata wait` returned before new nodes had joined

- **Found by** a model-run test of a growth.
- **Symptom.** Both succeeded while the groups still had one replica.
- **Cause.** They checked only the nodes of the map.
- **Fix.** `local up` waits for the name of each of its metadata nodes. `metadata wait` asks the addresses of `meta` that the map lacks, and waits while one has a node that is joining. A silent address is ignored, because its node may have moved or been removed.
- **Tests.** `test_wait_includes_a_configured_node_that_is_joining`, `test_local_up_fails_if_a_new_node_cannot_join`.
- **Cost.** Up to 2 s for an address that drops packets.
