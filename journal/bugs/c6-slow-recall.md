# A running mount missed a recall's deadline

Found by a model that did not write the code. A mapping or `sendfile` was old after another mount's save, behind dirty
pages or a lock on the mount's root.

**Cause.** The shard waited 3 s even for a mount that was working on the recall. The drop wrote one page at a time, and
each refresh needed the root's lock.

**Fix.** The shard waits for a holder that has received the recall, for as long as it renews. A first limit of 30 s only moved the bug.
A drop starts a bulk
write-back first. Refresh names are in a hidden directory whose entry stays cached. Two mounts that truncate with dirty
pages wait for each other, so that drop is still given up after 3 s (journal 370). A recall of all files keeps 3 s too,
because it delays a whole shard.

**Test.** `SaveWaitsForTheSlowRefreshOfARunningMount`, `test_save_waits_for_a_mount_that_writes_dirty_pages_back`,
`test_size_is_refreshed_while_the_root_directory_is_locked`. Two unit tests required the save to return after 3 s with
an old cache; they now require an error. Also `test_save_waits_for_a_write_back_of_over_30_seconds`.

**Cost.** A stuck mount that still renews makes each save of that file fail after 60 s, and any reader of the file can act as one.
Letting a write-back exceed the write buffer was rejected: a drop can follow a sequential writer through a whole file.
