# A refused path made the kernel invalidate valid entries

Found by a tester, on the default mount without a fault.

**Symptom.** After another client's `chmod` of an ancestor, one `stat` of an unchanged name detached the mounts on it in other mount namespaces. A container then read
and wrote the covered files. An open file became `(deleted)`, and `getcwd` gave ENOENT.

**Cause.** The first lookup that went to a shard carried the assumed path, and a refusal became its ESTALE. `fuse_dentry_revalidate()` takes any error except EINTR and
ENOMEM to mean that the entry is invalid. An error from a getattr or a readlink has no such effect.

| Option | Verdict |
| --- | --- |
| Validate at the getattr of the last directory, always | A second round trip for each `stat` and `open` of a cached name |
| Send the lookup at that getattr, and keep its reply | One round trip, but the reply is older than the kernel's request, and can displace a newer size or entry |
| After a refusal, walk the path in the mount | It leaves no way to fail the call if the caller is now denied |
| Reply with the name's inode, and fail the call's next request (built) | It costs nothing unless the path is refused. It needs a request that is certain to follow |
| Validate at the getattr if no request is certain (built) | One more round trip for a name that the kernel may have, in `mkdir`, `O_EXCL`, `O_PATH`, `chmod` and the like, and some renames |

The costs are counted from the code. `test_mount_single_requests.py` is unchanged, and shows that its calls still send one request.

Two related cases were found by reading, and have no test of their own:

- A lookup got EACCES from the shard if a `chmod` came between the kernel's check and the lookup. It now takes effect at the check.
- `lookup_open()` continues with its lookup after ESTALE from the check of the directory. That lookup had lost the assumed path, and now carries it.

**The ACL of a former directory.** For a second after an ACL's change, the mount fetches it for each check. The kernel then judged a directory that it had reached from memory
by its present ACL, and gave EACCES for a path that led elsewhere. The getxattr now gets ESTALE if the permissions differ from the walk's. Answering it from memory would be wrong,
because the kernel caches the ACL for other threads.

**Failures that say nothing about the name.** Four kinds of lookup still invalidated a valid entry. `Request::finish()` now applies one rule: if the kernel
may have the name, any error except ENOENT, ENOTDIR, ENAMETOOLONG, ESTALE and EINTR becomes ENOMEM. The mount records names with leases too.

| Case | Reply |
| --- | --- |
| An outage | ENOMEM. EINTR was rejected, because Go and Python would retry without a limit. EIO from the next request would need the inode of every cached name |
| The shard refuses a `user` key, which cannot skip the check | ENOMEM. The mount then fetches the directory, so the kernel gives the next call EACCES |
| `O_NOFOLLOW` on a symbolic link, or `open` of a device | The mount records which names are special files, and validates their path at the getattr. That is one more request for their `open` |
| Another thread has first used the name since the getattr | After a refusal, the mount resolves the path again. It gives the inode, or EINTR if the path no longer leads the caller there |

The deferred refusal and the early validation stay. Without them, an ordinary `chmod` or rename of an ancestor would give ENOMEM or EINTR instead of EACCES or ENOENT.

A shard's EACCES now always leads to the unchecked lookup, whatever the mount has recorded: otherwise 2 of 300 seeds of `--mounts` gave ENOMEM without a fault.
The kernel model fails a run if EIO or EACCES invalidates an entry. That check has no planted bug, because 1200 seeds did not find one that disabled the rule.

**The true error.** "Cannot allocate memory" misled users. The mount now knows the inodes of its directories and of up to 8,192 recent regular files by name. If a lookup of one
fails by an outage or a refusal, and a request is certain to follow, it confirms the kernel's entry and fails that request. A file's reply has placeholder attributes, which the
kernel discards. A refusal of an assumed path stays ESTALE, so that the retry finds the error of the present path. ENOMEM remains for the other lookups.

**The simulation accepted too many EINTR results:** any on a path that fails. It now also requires a concurrent call of the same mount in the same tree. Seed 320 of 400 then failed: the mount
had stopped knowing a directory between the getattr of its parent and its lookup, probably by an eviction, and took that for another thread's first use. A refusal is now deferred in that case too.
