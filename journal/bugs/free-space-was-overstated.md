# Free space was overstated

`df` on a mount summed the free bytes of all disks. A job's check for space passed, and its checkpoint then got EDQUOT
or ENOSPC. Three things were missing: the quota, the policy's overhead, and the free space of a failure domain that is
larger than the others can match. `ridge df`, the metric and the alert had the last fault too.

| Option | Outcome |
| --- | --- |
| Cache each tree's usage on its shard for a second | Rejected by reasoning: `df` just after a write would be wrong |
| One collection from all shards for each `statfs` | Rejected by reasoning: ROMIO calls `statfs` in every rank |
| Concurrent calls share the next collection | Chosen. It is exact, and a shard has one in flight |
| Wait for a leader, as other calls do | Rejected: `umount` can call `statfs`. After 2 s the mount answers from its map |

`count_placeable_bytes` is the one rule for `fallocate`, `statfs` and the status. The cost is one request to a shard for each
`statfs`, and one to every shard below a quota. It was not timed. `tests/integration/test_free_space.py` has the tests.
