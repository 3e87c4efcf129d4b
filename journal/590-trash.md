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
| ENOSPC | The writer asks shard 1, and retries while the pool has trash | A free-space threshold: no threshold covers a burst, and it discards trash that nobody needed gone |
| The retention's place | `DirectoryState` | `Policy`: it is also the layout of one file, and conversions compare it |
| The clock | The leader's wall clock | Run time, as for orphans: the listing needs wall times anyway, and an early expiry loses only deleted data |

Any user can claim to need space. Shard 1 purges for that only if the map shows a nearly full target, and at most a hundredth of the pool each second.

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
