# futimens, ftruncate and fallocate zeroed another client's bytes in a cached page

Found by a model that stressed `sendfile` beside size changes, on Linux 7.3.

**Symptom.** Another mount appended while this one ran loops of `futimens` and `sendfile`. 115 of 3.0 million calls returned zeros for appended bytes. With `ftruncate`, 10 of 1.1 million did.

**Cause.** If a setattr reply or `fallocate` raises the size, newer kernels call `truncate_pagecache_range` from the old size on. The cached page can already have
another client's bytes there. `fuse_do_setattr` drops that page a moment later, and `fuse_file_fallocate` keeps it.

**Fix.** For a file with pages, a setattr reply has at most the kernel's size or the requested one, and a refresh follows. Before the reply to `fallocate`, a notification raises the size.
The same loops then gave no zeros in 18.9 million calls.

**Wrong guess.** A size reply does not check the pages again after its drop. Adding that check, and delaying the page reads that disagree with the reply, left 156 zeros in 3.2 million calls, and was undone.
Lookups and `fstat` alone gave none in 3.4 million calls without it.

**Open.** An extending `ftruncate` must reply with its size. Rejected by reasoning: the notification waits for a page lock, whose holder can be waiting for a write-back that the truncation blocks.

**Test.** `test_local_change_hides_no_append_of_another_mount`. Three cases failed before, and the fourth is expected to fail.

**Cost.** One local lookup for such a call on a file with pages whose size has changed. `fallocate` drops the pages if the last one is cached and partial. Not measured.
