# A store beside ftruncate or fallocate was lost

Found by a model that did not write the code. The first [fix for `fallocate`](size-change-zeroes-cached-page.md) had made it more frequent.

**Symptom.** Another client extended a file during such a call. After that save had returned, a mapped store into its bytes was lost in 265 of 1,200 rounds.
With `ftruncate`, the write-back also replaced the saved bytes with zeros, in 142 of 1,000.

**Cause.** The kernel ignores the sizes in other replies during a resize, so the mount acknowledged the recall with the old size. A write-back ends at that size.

**Fix.** A notification, which the kernel does not ignore, raises the size first. A second refresh follows it. The same scripts then lost nothing in 500 and 1,200 rounds.

The notification is skipped if the resize has ended or a page shows a smaller size, and is [ordered with other replies](truncation-overtakes-size-notification.md).

**Second find.** Another model found that a skipped notification, followed by a refresh that the next resize deferred, still left the old size. Five consecutive `fallocate` calls lost 46 of 930 stores.
The mount now repeats both steps until one takes effect, for at most 3 s.

**Test.** `test_store_into_saved_bytes_lasts_during_an_extension`. Each case failed before its fix.

**Cost.** Two more requests for the attributes in such a recall, and up to 1.5 s if a truncation blocks the last page. Not measured.
