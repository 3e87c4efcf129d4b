# Calls beside the removal of a directory gave ESTALE

Found by a model-run check.

**Symptom.** `mkdir` as a lock gave ESTALE in 8% of the calls. So did `symlink`, `link`, attribute calls, a second `rm -rf`, and the library.

| Cause | Fix |
| --- | --- |
| A directory is often on another shard than its name, and was removed between the two reads of a lookup. Linux does not repeat the last lookup of a create | The mount repeats it |
| The kernel's only retry met another removal | A setattr of a removed directory succeeds, as on a local file system. A call on its extended attributes gives ENOENT |
| For a user key, the shard's check of the ancestors reported a removed directory as a missing inode | `NamespaceClient` reports it as ENOENT |
| The library read a directory again for `.`, `..` and the result of `makedirs` | The first two give ENOENT. `makedirs` returns the result of its last step |

**Cost.** Two more requests for a lookup that loses the race.

**Tests.** `test_mount_removal_races.py`, `api/test_removal_races.py`, and the planted bug `stale-lookup-not-repeated`.
