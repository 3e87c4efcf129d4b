# A test of exchanged disks raced with a probe

- **Found by** model-run repetitions of the integration tests. `test_nodes_with_default_names_exchange_their_disks` failed 2 times of 60.
- **Cause.** The test. The first registration displaces the other node, which then rejoins, but stays `down` in `metadata list` until the root group's next probe.
  `metadata wait` promises only that the nodes have joined and their replicas have caught up, and can return earlier.
- **Fix.** The test asserts the names and addresses at once, and then waits until all nodes are up. It passed 60 times of 60.
