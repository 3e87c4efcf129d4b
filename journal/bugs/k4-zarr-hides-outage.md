# Zarr took an outage for absent data

**Found by:** a model that did not write the code.

**Symptom:** through fsspec's caches Zarr read fill values and wrote them back. It listed a group as empty while the
metadata service was down.

**Cause:** Zarr 2 takes every `OSError` for absence, and only `cat` raised `ReadError`. The `cat` of `blockcache` drops
every exception when Zarr passes `on_error`.

**Fix:** `ls`, `walk`, `get`, `get_file`, `ukey`, `expand_path` and files with a `cache_type` raise `ReadError`.
`blockcache` has no hook, so the package wraps its `cat`, with an effect only on RidgeFS. A failed download leaves no
file in the cache.

**Test:** `test_cache_wrapper_reports_unavailable_chunk` and `test_unreadable_group_is_not_empty` in `api/test_zarr.py`.

**Cost:** callers that catch `OSError` from those methods must also catch `ReadError`.
