# Fence a lock's users, not its mount

## Problem

[415](415-fence-the-mount.md) fenced the whole mount, and each unlock saved all of its files. On a shared host, one user's lost lock gave
everybody EIO, and one user's waiting save held up all unlocks and filled the write buffer.

## Decision

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Who filters by uid? | The shard too: a lock has its uid, and a holder counts losses and recoveries for each | Only the client: a user with an intact lock on the same shard would still be fenced, and another user's recovery would fail its requests in flight |
| Whose fences does a commit carry? | Those of all users with unsaved changes of the file, and the file's own | Those of its credentials: a buffer can have several users' bytes, and a commit has one uid |
| `flock FILE su USER` | A thread's descriptors are listed while another uid has a lock, once in 5 s. A file that only other uids have opened makes its uid a dependent | The process tree, as in 0.4.0: it misses too much, and it would fence the sessions of a login daemon |
| Root | Its locks cover the changes of all uids, and all locks cover its changes | Root as an ordinary uid, so that a daemon's lock spares the others. That was the first choice, and it [lost data](bugs/lock-omits-children-with-another-uid.md) |
| What does an unlock save? | The file, and the files of the users that the lock covers | |
| The write buffer | Once it is full, a user may hold up to half of a free reserve of the same size | A fixed part for each user: it shrinks the buffer of the usual single user. The capacity divided by the number of users: four stalled users would reach any bound of twice the capacity |

The descriptors only add users to a fence. So unlike in 0.4.0, a miss needs a change of the uid as well.

## Cost

- The lock of a user other than root no longer covers a child with a third uid and without the descriptor. After a restart of the mount, it covers only root and the uid that took it.
- Root shares failures with every user, as in 0.5.0: a lost lock or a waiting save of either affects the other.
- With several users, the write buffers can take twice `--write-buffer`.
- While a mount has no lock, a request pays for two checks of empty maps, and a write for a search in a list of one uid. That was not measured.
