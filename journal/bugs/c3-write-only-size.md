# A write-only descriptor had an old size

Found by a model that did not write the code. `lseek(SEEK_END)` under a lock overwrote saved records. A failed AIO write
truncated another mount's data.

**Cause.** The kernel discards the reply to the seek's getattr if it applies an older reply first. `fuse_direct_IO`
truncates to its cached size after a failed extending write. The guess that FUSE_ASYNC_DIO causes this was wrong: the
source does it without the flag too.

**Fix.** Every handle has a content lease. A seek refreshes the kernel's size unless all replies since the last refresh
agree. A truncation from `io_submit` is refused, and so is one to the cached size from io_uring, or from an unknown call
after a failed write.

**Test.** `test_write_only_descriptor_has_the_saved_size`, `test_seek_to_the_end_under_a_lock_finds_the_saved_size`,
`test_failed_asynchronous_write_keeps_saved_bytes`.

**Cost.** Mounts that only write now renew content leases, refresh at each other's saves, and delay them by 3 s when
paused. Not measured.
