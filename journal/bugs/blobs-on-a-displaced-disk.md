# A client with an old map committed blobs on a displaced disk

Suspected in a model-run reading of the code, and then shown in the simulator.

- **Symptom.** The root group cannot reach a storage server, and a copy of its disk starts elsewhere. A client that has missed this stores a file on the original.
  The put succeeds, and the file is unreadable.
- **Cause.** A shard asked the target only for blobs of grants from before the restart. The client's grant was newer, but its map was not.
- **Fix.** Each target's mark has the epoch of its last restart. A commit with an older epoch makes the blobs of all open grants on that target late, so the
  target must confirm them, and the writer's later redundancy there is left to resync. A commit has the epoch at which its oldest chunk was started.
- **Test.** `DisplacedDisk.CommitWithAnOldMapIsChecked`, `DisplacedDisk.PutWithAnOldMapIsChecked`. The random workloads have no such fault.
- **Cost.** One comparison for each commit. The check begins with the first restart after `upgrade finalize`.
- **Not covered.** `CommitRedundancyRequest` has no epoch, so redundancy passes if its grant is newer than both the restart and the last commit with an old map.
  A copy that takes the original's address is not noticed by a client that is still connected to the original.
