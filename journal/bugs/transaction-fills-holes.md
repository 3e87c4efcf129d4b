# A transaction over an existing file stored holes as zeros

**Found by:** a model that did not write the code.

**Symptom:** one byte at offset 1 GiB gave ENOSPC on a cluster of 768 MiB. If the directory was renamed and created again during
the transaction, new files went to the old directory and overwritten ones to the new one.

**Cause:** the fix for [replaced inodes](transaction-replaces-the-inode.md) copied every chunk, and resolved the path a second time.
`RIDGE_COPY` copied every chunk too.

**Fix:** both use `make_file_source`, which omits the chunks without data. The put uses the directory of the open, also for a
relative symbolic link. `ridge cp -` needs no change: a stream has no holes.

**Test:** `test_transaction_and_copy_keep_holes` and `test_transaction_commits_into_its_renamed_directory`; both failed before.

**Holes inside a chunk:** another such model copied 100 bytes, one in each chunk, and got ENOSPC on a cluster of 400 MiB. A put stored each chunk with data whole,
also for `ridge cp` over an existing file. It now omits the runs of zeros of a sparse source, as a download does. That needs no seek for each extent.
`test_copy_keeps_holes_inside_a_chunk` failed for all three before. By hand, a copy of 4,200 chunks with one byte each, which is too large for one commit, allocated 17 MB.

**Cost:** to bound the commit, holes below 4 KiB, or below 1/16,384 of the chunks with data, are still filled. Zeros that were written to a sparse source can become holes.
