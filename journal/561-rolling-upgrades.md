# Rolling upgrades

## Problem

Each release so far stopped all 2,600 hosts. The handshake needed equal versions, a node raised its directory's version at its first start, and the root group raised the cluster's
version by itself with the last node, whatever the clients ran.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Unknown fields | Skip them, as Protocol Buffers does; or keep rejecting them, and send none before the cluster has their version | Reject. A program that skips a field erases it when it writes the record back. The codec is unchanged |
| When the version rises | With the last node; or on command | On command. Otherwise the last restart would end the rollback, and refuse 2,000 clients |
| Finding older clients | A registry in the root group, fed by map polls; or the open connections of all metadata nodes | Connections. A registry is empty after a failover, and a rolling restart ends with one. It also needs an expiry, during which an unmounted client still blocks |
| Refusing older clients | Only at the root group; or at each server | At each server. A client with a cached map does not need the root group |
| A directory's version | Rewrite `node` and each state file; or create an empty file | An empty file. It cannot be damaged, and one function serves both kinds of directory |
| The newer program of the tests | A second build tree; a patch; or blocks under one macro | The macro. Five files are compiled again. `kMaxFormatVersion` moved out of its header for that |
| The list of encoded structs | Reflection at compile time; or a script | A script. Many of the structs are private to a `.cc` file. It finds them by the codec's instantiations in the program's debugging information, and reads their fields from the sources |

The check of clients is a courtesy and not a transaction: one that connects a moment later is refused like any other. The check of nodes is in the root group's transaction.

## Limits

- The list shows that types only grow. It cannot show that a new field waits for its feature; only review and a mixed cluster can.
- The test feature is in `upgrade status`, not in the data path, whose headers would recompile most of the tree. So the mixed cluster's load tests the handshake, the restarts and the directories.
- A client that has no connection to any running metadata node is not listed.

The cost is one varint in each handshake, and one `open` for each directory at a start. It was not measured.
