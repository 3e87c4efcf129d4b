# An idle mapping turned a reported failure into lost bytes

Found by a model that did not write the code.

**Symptom.** A process stored into a mapping and got EDQUOT from `fsync`. Another process, which had only mapped the file, exited, and the
page was marked as lost.

**Cause.** The kernel writes pages back through the handle that mapped the file last, and that handle alone owed the report.

**Fix.** Written-back bytes belong to all handles with a mapping. One report covers them, and the last handle to end without one marks them.
FUSE has no request for `mmap`. A read-write handle counts as mapped once a page is read or written back through it, or if /proc shows the mapping
in its opening process when the save fails. Counting every read-write handle would let an unrelated `close` hide the lost stores of a process that has exited.
The `close` of an idle process with a mapping can still do that.

A process that stored only into pages that another had read, and unmapped them before the save failed, left no evidence. A search at each write-back
would come too late as well: `munmap` has removed the mapping by then. But `mmap` drops the file's pages, so each page is read while the mapping exists.
That read now searches too. The reads of `sendfile` and `splice` no longer count as a mapping: the `close` after them hid an exited process's lost stores.

**Test.** `test_idle_mapping_does_not_mark_a_reported_failure` and
`test_close_without_a_mapping_does_not_report_the_failure_of_a_store`.

**Cost.** The failed save of a mapped file is reported up to 2 s later. Its mark waits for the last mapping on the mount. A read of pages first searches
/proc for each read-write descriptor of the file without a known mapping, for at most 200 ms.
