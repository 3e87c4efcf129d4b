# The mount depends less on the kernel's retry

**Problem.** The mount answered races with ESTALE, and expected Linux to repeat the call. Linux does not repeat the last lookup of `mkdir`, repeats no call twice, and repeats a relative path
from the same removed directory. FUSE_RMDIR and FUSE_RENAME have only names, so the shard and the kernel could also apply one call to two different directories.

| Race | Now |
| --- | --- |
| An inode is removed between the lookup of its name and the read of its attributes | The mount repeats the lookup itself |
| A request finds its directory removed | ESTALE only if the thread's last lookup has returned it, and the call is no retry and has a path. Otherwise it behaves as a removed local directory |
| The directory that the kernel has found for `rmdir`, or as a rename's source, has moved | ENOENT from the shard. A store has no `RENAME_EXCHANGE`, so the name was absent during the call |
| A rename's target has moved | ESTALE. If the retry finds another directory there that is empty or new to the mount, that gets a temporary node, which no other call uses, and is replaced unconditionally. Otherwise a further move gives ENOTEMPTY |
| One of these directories was removed instead | The change proceeds, because the kernel may mark it as dead |

`ThreadLookups` has the results of each thread's last two lookups. The last reply for the name is not enough: another thread's revalidation takes no lock, and can come between a call's lookup and its change.

| Rejected by reading | Why |
| --- | --- |
| Answer the retry's lookup of the target with ENOENT | The kernel would detach the mounts on a directory that may stay. A later call could get that answer too |
| Reserve a present name for the retry, as for a create | It stalls other clients, and a paused mount still loses the race |
| Never give ESTALE for a removed directory | `stat` of a name that is being replaced would return a directory without links |

**Cost.** Two fields of format version 6. The shard reads one more inode only if the name has changed. Each lookup updates one hash table entry. Speed was not measured.

**Remaining.** Until `upgrade finalize`, the mount sends no expected directory. A rename that has used its retry for an outdated path, and whose target then moves, gives ESTALE and changes nothing.
