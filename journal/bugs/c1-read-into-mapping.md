# A read into a shared mapping was lost

Found by a model that did not write the code. 4 to 24% of the pages stayed zeros after `msync` and `fsync`.

**Cause.** Direct I/O pins the buffer's pages. `invalidate_inode_pages2` detaches pinned pages, and every `mmap` of a
direct I/O file calls it, so the mount cannot prevent that.

**Fix.** If the buffer is in a shared mapping of this mount, a helper thread stores the bytes with `process_vm_writev`
and reads them back before the reply. FUSE_ASYNC_DIO was turned off, so that the caller of `io_submit` waits and can be inspected.
That [broke io_uring reads](io-uring-read-repeats-bytes.md), and is undone. With that flag, the libaio test also left the event loop of 0.3.0 waiting for a page lock.

Open: libaio, io_uring, other callers that the mount may not inspect, and direct reads from another file system. Rejected by
reasoning: FUSE refuses ERESTARTSYS as a reply, and an error after any write-back would fail reads into ordinary memory.

No fix can do without the caller. With a read pending on a second mount, the mapping's own mount was stopped after an `msync`, and the file was mapped again.
That `mmap` returned, so it needed no request, and the bytes were lost in 5 of 5 runs; without it, in 0 of 5. So updating pages in place with FUSE_NOTIFY_STORE
would not help, and the mount cannot even report the loss. Only opening all files without FOPEN_DIRECT_IO stops that invalidation, and then `read` returns zeros (journal 163).

Not built: delaying each write-back until this mount's pending reads are answered, and then fetching the pages with FUSE_NOTIFY_RETRIEVE. The kernel pins up to
256 pages before it sends the read, and pinning a later page can itself wait for the delayed write-back.

**Events that detach a page.** These are the callers of `invalidate_inode_pages2` in fs/fuse of Linux 6.12.124. `invalidate_complete_folio2` ignores pins, and
spares only a page that is still dirty; `fuse_launder_folio` cleans it whatever the mount replies.

| Event | Now |
| --- | --- |
| A reply with another modification time, as to any `stat` or `open` after a write-back | Removed: FUSE_AUTO_INVAL_DATA is off. The mount drops the pages itself before a reply that shows another client's generation |
| The mount's drop after a `write` or hole punch | Only the changed range |
| The mount's drop to write dirty pages back, for `utimensat`, `chmod` and `SEEK_DATA` | Removed: a helper calls `sync_file_range`. Its RELEASE follows the writes in the kernel's background queue |
| An open without FOPEN_KEEP_CACHE | Only before the file's first page read, or during a drop |
| `fuse_file_mmap`, `fuse_do_setattr` with another size, `fuse_direct_io` for the written pages | Unconditional in the kernel |
| Another reply that changes the size | Kept. FUSE_EXPLICIT_INVAL_DATA would end it, but a write-back zeroes the last page beyond the old size |
| The drop of the source of an unaligned copy | Only after its lease has expired, or during another drop |
| A recall, or the expiry of a content lease | Kept. A recall names no range |

Also not built: FOPEN_PASSTHROUGH to a second, cached FUSE connection. It skips the invalidation in `mmap`, but needs root and Linux 6.9.

**Failed attempt: io_uring.** The mount took the buffer's address from the submission queue, as it does for append flags. The io_uring test then passed in 6 of 6 runs.
But an entry outlives its read. A program read a range into a mapping, changed it there, and read the same range into ordinary memory with libaio. The mount overwrote
the change in 6 of 6 runs. A request has no field that ties it to an entry. Checking the completion queue too could narrow that, and was not built.

**Newer kernels.** In the fs/fuse of the 7.x series, `fuse_file_mmap` still invalidates before it returns, and `fuse_launder_folio` still cleans the page whatever the reply. Protocol 7.46 has no flag or
notification for pinned pages. So two programs send the same requests: one reads asynchronously into its mapping, and the other rewrites those pages with their old bytes and reads into ordinary memory.
The kernel has copied the `iocb` by then, so their memory can be equal too. The first needs the bytes in the file, and the second must not get them.

**Test.** `test_call_on_a_mapped_file_keeps_its_pinned_pages` and `test_pages_are_as_new_as_the_time_that_fstat_returned` failed before those changes.
`test_read_into_a_mapping_is_saved` covers the first fix; its libaio and io_uring cases are expected to fail, as is `test_read_from_another_mount_into_a_mapping_is_saved`.

**Cost.** While a file has pages and an `O_RDWR` handle, a cached 4 KiB read took 315 to 385 us instead of 14 us, at a
load of 70.
