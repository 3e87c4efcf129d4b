# A metadata node with a hung disk looked healthy

A model that did not write the code saw that `status` did not name a node whose disk was frozen for 70 s, and that `metadata replicas` showed it as current.

- **Cause.** The node answers probes from memory, and its indexes include the entries that are not yet on disk.
- **Fix.** Each thread reports the age of its pending log write. After 10 s its replicas are `stalled`, and after `disk_timeout` the node is down.
- **Test.** `MetaMembership.NodeWithAHungDiskIsDownAndItsReplicaIsStalled`.
- **Remains.** A hang shows only from the next write on. Until then the replicas are current.
