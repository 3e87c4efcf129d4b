# A confirmed append became zeros beside a mapped store

Found by a tester that did not write the code. One process stored into a mapped header, one appended in the same page, and one
called `stat`. 3 of 800 saved records were zeros.

**Cause.** The kernel raises its size only after the reply to a write. A fault in between reads the new bytes. A write-back then
zeroes the cached page beyond the old size (`iomap_writeback_handle_eof`), and the next one saves those zeros. Appends also
bypassed the fix of [C2](c2-write-beside-store.md).

**Fix.** If pages may be dirty, a write that extends the last page refreshes the kernel's size before its reply. Its range stays out of
write-backs until then, and until the pages that were read meanwhile are dropped. A write before the first page read skips that.
Instead, that read waits until the kernel has the size.

**Rejected by reading the kernel's source.** The length of a write-back does not show what was zeroed, because the kernel crops
the request to a later size. A NOTIFY_STORE of zero bytes does not raise the size: `fuse_write_update_attr` requires `written > 0`.

**Test.** `test_extension_and_stores_in_one_page_both_last`.

**Cost.** One refresh for each such write. With a process that stores and one that starts write-backs in a loop, the test's 400 writes
took 21 and 26 s, against 8 and 13 s before (one run each, on a busy machine).
