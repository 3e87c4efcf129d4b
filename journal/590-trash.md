# Trash

## Problem

One `rm -rf` destroyed a protected run, with no record of who ran it.

## Decisions

These options were weighed by reading the code. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where a removed file lives | In its inode, with `is_trashed`, and keys by directory, expiry and age | A rename into a hidden directory: each unlink would span shards, and quotas, `du` and permissions would need exceptions. Orphan records: a leader loads them all |
| The unit | One entry for each removed name | One for each inode: `rm -r` removes all but one hard link before the inode dies, and those names would be gone |
| A restored directory's number | A new one, with an alias to the old | The old one: routers remember that a number is partitioned, and a kernel that it is dead |
| Permissions below removed directories | A token from each listing | A walk up the removed directories in each request: it needs another index, and round trips for each level |
| The tenth of a pool | Shard 1 merges the 256 oldest files of each shard, in rounds | A fixed share for each shard: a directory's files are on one shard, so with 16 shards a run of 0.7% of the pool would already lose files |
| ENOSPC | The writer names its full targets to shard 1, and retries while they have trash | A free-space threshold: no threshold covers a burst, and it discards trash that nobody needed gone |
| The retention's place | `DirectoryState` | `Policy`: it is also the layout of one file, and conversions compare it |
| The clock | The leader's wall clock | Run time, as for orphans: the listing needs wall times anyway, and an early expiry loses only deleted data |

Any user can claim to need space. Shard 1 purges for that only on targets that the map shows as nearly full.

## How much a writer purges

The first design purged a hundredth of the pool each second while any writer waited, wherever the blobs were. `test_trash_space.py` reproduced the result: one refused
write of 1 MiB purged all 8 files of a target that had free space. Where the full target had trash too, those 8 files still went first.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which targets | Those that answered the writer's last attempt with ENOSPC. If the attempt gave up after 16, also the other full ones that the placement rule allows | The map's nearly full targets: a target in a domain that the stripe already uses does not help. Only those that answered: in a large pool each writer would name another sample, and each sample would get its own purge |
| Which files | A scan by age, in pages, that reads chunk 0 and the target index's counts for the later chunks | An index by target and age: ten more keys for each removal, and repair would have to maintain them |
| When to purge again | After the deletions have ended, or after 10 s | Each second: the purge then outruns its deletions |
| How much | A hundredth of the targets, doubled in each consecutive round | The size of the blob: it ignores the writer's other chunks, the reserved space and the garbage that compaction needs. A constant share: a large write would reach its 60 s timeout beside trash |

A file's bytes on the targets are estimated from its share of blobs there.

## What a tester found

| Bug | Fix | Rejected, and why |
| --- | --- | --- |
| A restore returned an old file, because it visited a present directory's aliases before newer removed versions | It merges all sources of a path by name and deletion time. Memory grows with the versions of the directories above PATH, and with the names that are both a present directory and an entry | Visiting whole directories newest first: a present directory's entries can be older or newer than a removed version's |
| A directory's entry expired before those below it, or was never stored | Each `rmdir` stores one, and the purger asks all shards before it purges a directory | Asking all shards in `rmdir`: it would fail while any shard is down. An expiry bound in each directory: it has to cross partitions, and pass from a removed child to its parent |
| A drain lowered the pool's limit, which discarded files | Draining targets count, and a pool without targets has no limit | |
| `trash purge` of a directory hid the entries below it that it had not selected | It only ends the directory's retention | A check in the command: it cannot see other users' entries |
| A restore succeeded for a lost file | The listing has `is_lost`, and the restore reports an error after it has restored the name | Counting such files in `status` and `fsck`: deleting a lost file is the documented way to clear it. Refusing the restore: its other chunks are readable |
| `--dry-run` checked nothing | The shard runs the same transaction, and aborts it after the last check | Checks in the command: they would duplicate the shard's rules |

The cost of the entries with a retention of 0 was not measured.

## What else had to change

- `backup diff` treated a deletion as final. It now follows the last change of each history.
- An override can discard a restore whose entry another shard has committed. The repair of names therefore sees inodes in the trash, and nothing is purged until it ends.
- A file in a backup's trash may have a name in a later backup, so its blobs get the same retention as those of restored orphans.
