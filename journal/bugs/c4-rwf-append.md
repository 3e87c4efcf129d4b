# RWF_APPEND overwrote saved appends

Found by a model that did not write the code. Two mounts appended with `pwritev2`, and each wrote at its own old size.

**Cause.** FUSE passes only the descriptor's flags.

**Fix.** The mount reads each write's system call, and the flags of `pwritev2` and `io_submit`, including RWF_NOAPPEND.
The content lease (C3) puts an io_uring append after all saves that have returned.

An io_uring entry stays in the program's submission queue until it is reused, so the mount looks there for an entry with the
request's file and bytes. A matching positional entry wins over an append.

The submitter of an asynchronous overwrite does not wait, so its flags cannot be read. But an append starts at the kernel's size. The
mount keeps the set of sizes that the kernel can have had since the previous write. A write at any other offset, below the kernel's
present size, is no append, if also another write arrives or a helper thread gets the inode's lock before the reply.

The first version lacked that last condition, and a model that did not write it found a gap in the set: the kernel zeroes its size some time after the reply to
`O_TRUNC`. Plain appends then overwrote the start of 22 of 40 files; no release has this. `O_TRUNC` is now [an ordinary truncation](link-lowers-kernel-size.md), and another gap would only
delay a synchronous append by 10 s. The test is `test_appends_beside_a_truncating_open_overwrite_nothing`.

A truncation, `fallocate` or copy holds the inode's lock, so it removes the smaller sizes from the set. After a refresh, a helper thread takes that lock before the recall is
acknowledged: each append that chose an earlier size has then sent its request. That step is skipped while a request holds the lock, because it may be waiting for the other mount.

A model that did not write that step found that it also removed the size of a truncation that followed the helper's `lseek`, because nothing lowered `min_recent_size`.
8 of 11,122 io_uring appends overwrote saved bytes; no release has this. Each added size now lowers it (`test_rwf_append_after_a_truncation_during_a_refresh`).

A failed write used to put all smaller sizes back into the set. The mount now reads the kernel's size before that reply, while the write holds the inode's lock
(`test_asynchronous_rwf_noappend_overwrites_after_a_failed_write`, whose `pwritev2` case failed before). That costs one local lookup. A killed write has released the lock, and still restores them all.
Root's mount [keeps a path](m1-paused-mount.md) after a lazy unmount.

**Open.**

- RWF_APPEND of a caller that the mount may not inspect. `fuse_write_flags` omits IOCB_APPEND, so the request equals that of
  `pwrite` at the end of the file, and `fuse_dio_wr_exclusive_lock` takes the same lock for both. If another mount saves those
  bytes first, one must move and the other must overwrite. An error would fail two ranks that write the same header of a new file. Failing only if the bytes differ would still
  fail two hosts that rewrite one status file, for which the manual promises that the later save wins.
- An asynchronous overwrite exactly at a size that is still in the set, or at any offset if no path leads to the mount. That its caller does not wait proves nothing: `fuse_direct_IO` reads the size
  a second time, so an append does not wait either if a refresh falls between the two reads. An error would therefore fail plain asynchronous `O_APPEND` writes.
  Not built: raising the kernel's size only under the inode's lock would exclude that. Each reply with a larger size would then wait for this lock, whose holder can be waiting for the mount that saves.

Linux 7.x changes neither case. Protocol 7.46 has no write flag for them, and `fuse_direct_IO` still reads the size again.

**Test.** In `test_mount_kernel_size.py`, the tests with `rwf` in their names and
`test_asynchronous_overwrite_is_not_taken_for_an_append_of_the_same_bytes`. The README names the expected failures.

**Cost.** One read of /proc for each write. A 4 KiB write took 36 to 37 us, against 28 to 37 us, at a load of 70.
An io_uring write also reads the caller's mappings and submission queues; not measured.
The median `O_SYNC` append to a file that another mount has open for writing took 4.7 ms instead of 2.8 ms, in one run each at a load of 40.
