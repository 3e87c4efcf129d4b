# B6: `resync wait DIRECTORY` missed a renamed file

Found by a model that did not write the code.

**Symptom.** The command exited with 0 while a file that was renamed during its walk had one copy.

**Cause.** A listing omits an entry that moves from ahead of its cursor to behind it, or to a directory that was already
listed. The same holds for a whole directory.

**Fix.** Each shard leader remembers its last 65,536 renames and links. After the walk, the command asks all shards for those
below its directories, walks the moved directories, and waits for these files too. If a shard's log is too short, as after a
failover, it lists the trees again. A command without a key asks its mount to do the same.

**Rejected or wrong.** Repeating the walk until no directory changes never ends beside writers. Scanning the resync queues
costs each caller the whole cluster's backlog.

**Test.** `MovedFiles` in `tests/simulation/files`, and `mount/test_wait_beside_renames.py`.

**Cost.** One request to every shard, so the wait for a directory needs all of them. Up to 1 MiB for each shard. Not
measured.
