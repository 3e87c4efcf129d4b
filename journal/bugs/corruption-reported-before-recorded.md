# Corruption was reported before it was recorded

A target answered "corrupt" at once, and wrote its list of damaged blobs in the background. After a crash before that write, or with
an unwritable disk before the next probe, the blob counted as intact again. An expected failure in `storage_test` showed it.

Now reads, checks and listings that would report damage wait for `DamageRecorder`: 100 ms for the disk, then up to 2 s for the root group.
Without either they fail with an I/O error, which readers treat as an unavailable source. Replies about intact blobs do not wait.

The request makes the root group probe the target, instead of carrying the blob ids: a probe that was already in flight would
otherwise overwrite the newer list. A full list of 1,024 counts as recorded, because it forces a scrub at the next start. Refusing to
answer instead would keep the shards from ever repairing a badly damaged, unwritable disk.
