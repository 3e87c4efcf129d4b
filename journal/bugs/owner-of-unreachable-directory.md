# `fchmod` checked the earlier owner of a directory without a path

Found by a model that did not write the code.

**Symptom.** Another client renames an open directory or an ancestor, and reuses the name. After a `chown`, the new owner's `fchmod` gave EPERM.

**Cause.** Only a reply changes the kernel's cached owner, and a [helper thread](../490-displaced-permissions.md) needs a path to cause one. It looked up the new path, but
that leads to another node once the old name is a file, or the mount has used the new path. A user key cannot even ask for that path.

| Option | Verdict |
| --- | --- |
| An `O_PATH` descriptor for each open directory | Rejected by reasoning: a path walk for each `opendir`, and a working directory can be opened after it has lost its path |
| Always return the open node for the new path | Two nodes can be open, and only one can have the name |
| A lookup in the hidden directory | The kernel moves the node there, which changes its `..` and its path |
| The same while the kernel's rename mutex is locked (built) | The move fails, after the attributes were applied |

**Fix.** `fuse_lookup` calls `fuse_iget`, which applies the attributes, and then `d_splice_alias`. That moves a directory to another parent only if a `trylock` of `s_vfs_rename_mutex` succeeds, and
otherwise gives ESTALE. So one helper thread starts a rename between two hidden subdirectories, and the mount withholds the reply to the lookup of its source. A second thread looks up the node meanwhile.
This replaces the lookup of the new path.

My first plan was one thread, whose rename has the node as its source. But a program's rename can hold the mutex while it waits for the directory's lock, which the `chown` holds until the refresh ends.
With two threads, the lookup goes ahead after a second, because the program's rename prevents the move as well.
At first each refresh waited that second. Several in a row made the shard treat the mount as paused, and 1 of 2,500 simulation seeds had a stale owner. They now share one wait.

**Remaining.** If that rename ends between the lookup's reply and the `trylock`, and the first thread has not taken the mutex yet, the node does move. Its owner is right, but its `..` is then the hidden directory. No test has shown that.

**Cost.** Renames between directories on that mount wait for the refresh, which asks no shard. Speed was not measured.

**Tests.** `test_mount_directory_owners.py`. The simulation's owner workload now renames its directories, and has the planted bug `unreachable-directory-not-refreshed`.
