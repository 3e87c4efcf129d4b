# A store beside ftruncate or fallocate was lost

Found by a model that did not write the code. The first [fix for `fallocate`](bug-size-change-zeroes-cached-page.md) had made it more frequent.

**Symptom.** Another client extended a file during such a call. After that save had returned, a mapped store into its bytes was lost in 265 of 1,200 rounds.
With `ftruncate`, the write-back also replaced the saved bytes with zeros, in 142 of 1,000.

**Cause.** The kernel ignores the sizes in other replies during a resize, so the mount acknowledged the recall with the old size. A write-back ends at that size.

**Fix.** A notification, which the kernel does not ignore, raises the size first. A second refresh follows it. The same scripts then lost nothing in 500 and 1,200 rounds.

**Open.** The kernel cannot discard an outdated notification. With loops of appends and of truncations on both mounts, 2 of 5.6 million `sendfile` calls returned zeros for truncated bytes.
The notification is now skipped if the resize has ended or a page shows a smaller size, which narrows that race.

**Test.** `test_store_into_saved_bytes_lasts_during_an_extension`. Both cases failed before.

**Cost.** Two more requests for the attributes in such a recall, and up to 1.5 s if a truncation blocks the last page. Not measured.
