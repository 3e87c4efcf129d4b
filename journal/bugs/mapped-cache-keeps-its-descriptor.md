# A closed file kept the descriptor of its mapped cache

Found by a model-run check of [the fix for failed reads](fsspec-wrappers-hide-failed-reads.md). No release has the bug.

**Symptom.** A program with a large heap opened and closed 100 files at a time, with `cache_type="mmap"`. It failed with EMFILE at a limit of 1,024 descriptors. `blockcache` kept descriptors too.

**Cause.** The replacement of `_fetch` was an attribute of the cache that referred to the cache. So only the garbage collector released the mapping.

**Fix.** The cache gets a subclass with that method.

**Test.** `test_close_releases_a_mapped_cache_without_garbage_collection`.

**Cost.** None.
