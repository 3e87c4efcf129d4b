# RWF_APPEND overwrote saved appends

Found by a model that did not write the code. Two mounts appended with `pwritev2`, and each wrote at its own old size.

**Cause.** FUSE passes only the descriptor's flags.

**Fix.** The mount reads each write's system call, and the flags of `pwritev2` and `io_submit`, including RWF_NOAPPEND.
The content lease (C3) puts an io_uring append after all saves that have returned.

Open: an io_uring append can overwrite an unsaved one. Its request equals that of a positional write at the end of the
file, so an error would fail ordinary writers of a shared file.

**Test.** `test_rwf_append_follows_saved_appends`, `test_unsaved_rwf_appends_of_two_mounts_both_land`; the io_uring case
of the second is expected to fail.

**Cost.** One read of /proc for each write. A 4 KiB write took 36 to 37 us, against 28 to 37 us, at a load of 70.
