# Which limits no mount can close

A model claimed five limits, with experiments on a minimal FUSE server. Another model checked the arguments against Linux's source before they went to
[docs/limits.md](../docs/limits.md). The whole tree was not available, so it read stored copies of single files and patches from the mailing lists. Most
of those do not name their release, and none is known to be the kernel of the test machine (7.3). The experiments were not repeated.

| Limit | Source that was read | Verdict |
| --- | --- | --- |
| Direct I/O into a mapping is lost | mm/truncate.c: `invalidate_complete_folio2`, later `folio_unmap_invalidate`, "ignores the folio's refcount", so a pin does not keep a page. fs/fuse/file.c: `fuse_file_mmap` calls `invalidate_inode_pages2` for a direct I/O file before any request | Holds. The only switch is FUSE_DIRECT_IO_ALLOW_MMAP, without which each shared mapping gives ENODEV |
| `RWF_NOAPPEND` with `O_APPEND` | `fuse_write_flags` sends `f_flags`, and from the call only `O_DSYNC` and `O_SYNC`. `fuse_direct_write_iter` lets `generic_write_checks` choose the offset under the inode's lock | Holds. Both calls send the same request at the kernel's size |
| A frozen client's caches | mm/filemap.c: `filemap_splice_read` stops at `i_size_read` before it asks for a page | Holds. That a load from a present page sends no request needs no source |
| Spliced zeros | `fuse_splice_read` calls `filemap_splice_read` also for FOPEN_DIRECT_IO. A patch of May 2026 changes that to `copy_splice_read` | Holds without that patch. The kernels of Debian 12 were not checked again |
| HDF5's size check | None needed: `fstat` and `flock` each return a correct result | Holds |
| `syncfs` | fs/fuse/inode.c: `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set | Holds on the test machine, by its test. Request FUSE_HAS_SYNCFS once a released kernel offers it |
| `flock` on a directory | fs/fuse/dir.c: `fuse_dir_operations` has no `flock` or `lock` in any version that was read | Holds |
| The offset after `O_APPEND` | `fuse_direct_io` adds the reply's byte count to the position that the kernel chose | Holds |

The design asked to require the `splice` fix. A mount cannot see it in FUSE_INIT, and the test machine's kernel lacks it. So the manual recommends it, and the mount starts without it.
