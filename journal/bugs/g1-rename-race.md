# Two mounts both won one rename

Found by a model that did not write the code. Workers claimed 70% of their jobs twice with `rename(queue/N, running/N)`.

**Cause.** The other mount's rename fell between the kernel's two lookups. They gave one inode, so `vfs_rename` returned
0 without a request.

**Fix.** When a thread's consecutive lookups give one inode under two names that are not hard links, the second gets
ENOENT, and the shard decides the rename. With `default_permissions`, only a rename makes two lookups without a getattr
in between. Other mounts read the call's paths.

Where the mount cannot tell, the second lookup gets another node of the same inode, so the kernel sends the rename. A directory keeps its new node.
A file's node is an alias for that one call. `stat`, `unlink` and `link` work on it. An open or setattr gets ESTALE, and its retry the real node, because
pages and sizes are kept for that one only. All callers outside the PID namespace have thread id 0, so any name that they looked up in the last 2 s
counts as the first lookup, unless the mount has since handled a rename or unlink in that directory.

**Regression.** A model that did not write the code found that each open of a file that was replaced twice a second gave ESTALE, if another caller listed its temporary name.
After the wait, the kernel's only retry found the next inode and got an alias again. Now a name gets no alias from the ESTALE until the retry's open or setattr, or for 1 s if none comes.
A rename onto that name is unprotected in that interval, because its lookup looks like the retry's.

**Failed attempts.** One ESTALE is not enough: if the new name is cached, the kernel only repeats that lookup. An unchanged change time does not rule out a
rename if name and inode are read on two shards: 24 of 200 directories were claimed twice. An entry notification could replace the 2 s, because it
waits for the directory's lock. It was not built: a killed mount cannot end a thread that waits there.

**Special files.** An alias of a FIFO or socket would be another channel, so they get one only if the mount sees that the call is a rename, and otherwise ESTALE.
With `default_permissions`, a repeated call first sends a getattr of the directory, and a repeated lookup does not. So for thread id 0 the ESTALE now lasts until that getattr.
The FIFO test failed 2 of 3 runs before, and none of 63 after. It still failed 1 of 3 beside a thread that polled the directory, whose getattr looks the same.

An alias whose getattr gives ESTALE was built too, and passed 3 runs beside that thread. It was dropped: `connect` checks permissions after its last retry, so it failed with ESTALE on a renamed socket.

A model that did not write the code found the cost of that ESTALE: `mknod` and `bind` do not retry, and a rename after a swap needs two retries. 18 of its 96 cases gave ESTALE, and 10 before the longer refusal.
It stays, because a needless error is better than two winners of one rename (`test_mkfifo_on_a_renamed_fifo_gives_eexist`, an expected failure).

**Open.** Without `default_permissions`, a rename onto a cached name and two relative opens both send a lookup of the old name and then two of the new one, and nothing else. The rename needs an error or an alias for
the last, and the open needs the real node. A caller with thread id 0 that stalls for 2 s between its two lookups is missed.

**Test.** `test_mount_rename_races.py`.

**Cost.** Outside the PID namespace, an open waits up to 2 s after another client's rename of a name that was just used.
