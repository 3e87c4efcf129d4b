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

## What the fault tests found

Every third seed of the simulation now has the default retention. 600 ordinary seeds, 200 with mounts, 400 with an override and 60 with a power cut passed; a third of each had the trash.

The black-box test's first run with restores from the trash found that `backup diff` omitted a file that was created, removed and restored after the backup.
For an inode that the backup lacks, a deletion in the undone history still counted as final. That history now follows its last change too.

## Cost

CPU of all processes in microseconds per file, with the metadata nodes' part in parentheses. The cluster had 4 storage servers, 3 metadata nodes and 4 shards on tmpfs.
The machine was heavily loaded (load average 60 to 140 on 32 cores, and 600 in the last run with expiry). On and off alternated; the runs with expiry came afterwards.

| Work | Trash on | Retention 0 |
| --- | --- | --- |
| `bench checkpoint --workload small --scale 0.4 --clients 4`: 204,000 files, with the read-back | 390, 381, 425 (104, 98, 105) | 379, 389, 382 (95, 98, 93) |
| `--workload rewrite --rename --scale 0.08`: 40,800 files, of which 20,000 are replaced | 852, 844, 861 | 850, 824, 850 |
| `rm -r` of the 204,000 files, until it returns | 50, 43, 40 (50, 43, 40) | |
| The same until the blobs are deleted, after an expiry of 10 s if the trash is on | 134, 156, 144 (95, 114, 104) | 72, 59, 64 (37, 30, 33) |
| `trash purge` of those files, until the blobs are deleted | 224, 198, 209 (84, 80, 79) | |
| Idle after `rm -r`: milliseconds of the metadata nodes' CPU in each second | 125, 26, 25 | 21, 25, 21 |

The goal was at most 5% of a burst. The medians differ by 2% and, with replacing renames, by 0.3%. The worst pair differs by 11%, in a run that took 55 s instead of 35 s.
A burst of new files runs no code of the trash.

A file's whole way through the trash costs about 80 µs more than its immediate deletion, which is a fifth of its burst. Nearly all of that comes at the expiry, on the metadata nodes.
So a job that deletes as many files as it writes pays more than 5% in the long run. That part was not profiled, and neither was the storage servers' higher CPU in `trash purge`.

The runs with a retention of 0 store an entry for each removed directory, because the trash is on when a cluster is created. A store that never had it was not measured.
The request counts of mounts are tested on a cluster with the trash on.

## What else had to change

- `backup diff` treated a deletion as final. It now follows the last change of each history.
- An override can discard a restore whose entry another shard has committed. The repair of names therefore sees inodes in the trash, and nothing is purged until it ends.
- A file in a backup's trash may have a name in a later backup, so its blobs get the same retention as those of restored orphans.
