# A closed lock refuses other mounts beside a stalled save

Found by a model-run check of recorded lock histories. Release 0.5.0 has it too. It is open: the one attempt was undone.

**Symptom.** After `close` has returned, a non-blocking request of another mount for that `flock` or OFD lock gives EWOULDBLOCK: 44 times in 3,079 handovers.
It needs another writer of the same user on the holder's mount, and a storage stall of over 2 s. A failover also ends the announcement, which is only in the leader's memory.

**Cause.** `close` saves the user's changes, and announces the release for 2 s. The RELEASE saves again, now the writes that arrived during the `close`, and outlasts the announcement.
That second save is needed if a mapping held the description, because the lock then guards the writes up to `munmap`. The RELEASE has no thread id, and FUSE has no request for `mmap`.

**Test.** `test_closed_lock_is_free_beside_a_stalled_save` is expected to fail.

**Attempt (d2a6d645).** The mount inferred that the `close` had caused the RELEASE: it came within 50 ms, the closing thread had changed nothing since, and the kernel had read no page of the file.
Such a RELEASE waited at most 0.5 s for other files. There was no refusal in 5,785 handovers.

**Why it was undone.** An untouched mapping defeats the inference, and the next owner then misses another thread's write. Old bytes are worse than a needless refusal.
The case "without pages" of `test_flock_that_a_mapping_holds_guards_changes_after_its_close` shows that.

**Rejected.** No save in the RELEASE: it is wrong after each `munmap`. A renewed announcement: a non-blocking request would wait as long as another host cannot reach storage.
Delaying the user's writes from the FLUSH until the RELEASE: most closes of a locked file are those of child processes, and no RELEASE follows them.
