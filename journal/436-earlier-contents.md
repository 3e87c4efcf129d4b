# Who may read earlier contents

**Problem.** A shard gave every reader capabilities for all copies of a chunk. After an overwrite and `chmod 644`, another user
read the private bytes from a `nosync` mirror. `mirror split` and `lost restore` put such bytes into a file with the new mode,
and the layout showed their checksums, which reveal a short or guessable blob.

**Decision.** Other users than the owner get a stale layer only if a current copy has the same layer, or none of its bytes has changed.
The inode stores the generation at which it last gained readers, and older contents get only the owner's permissions in a split or restore.

| Option | Why not |
| --- | --- |
| No stale copy for other users | Between a small write and its resync, they would lose the second source of all unchanged bytes |
| Use the stored generation for capabilities too | It misses a move out of a private directory, and modes that were widened before the upgrade |
| Mode 0600 for every split of a stale mirror | A bulk split beside writers would lock the analysts out of a random part of the files |
| Capabilities for byte ranges | A rebuild needs the whole stripe, including overwritten bytes, so it would have to run on a server. Not built |

So a modified client can still read overwritten or truncated bytes of a blob that also holds present ones. docs/security.md says so.
