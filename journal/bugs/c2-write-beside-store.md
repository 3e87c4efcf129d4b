# A write and a mapped store undid each other

Found by a model that did not write the code. A confirmed `pwrite` was replaced by the old bytes of a page that another
process stored into. `copy_file_range` discarded such stores.

**Cause.** A fault between the kernel's invalidation and the mount's handling of the write reads old bytes, which the
write-back restores. After a copy the kernel truncates whole pages.

**Fix.** If the range was read since it was last written, the mount drops its pages before its reply, and leaves the
range out of write-backs until then. Hole punches do the same. A copy that shares a page with other bytes gets
EOPNOTSUPP, after which the kernel splices.

**Test.** `test_change_and_stores_in_one_page_both_last`; its `fallocate` case also passes on 0.3.0.

**Cost.** Such a write waits for a notification on a helper thread. Not measured.
