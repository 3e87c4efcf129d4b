# fsspec's references and cached archives hid failed reads

- **Found by** a model-run check of [the fix for archives](fsspec-wrappers-hide-failed-reads.md).
- **Symptom.** In an outage, `reference://` dropped a chunk or raised an `OSError`. A whole-file cache above an archive raised an `OSError`. Zarr 2 takes both for absence.
- **Cause.** The reference file system reads with `cat_ranges` and `cat_file`, and the cache with the archive's `get_file`. None of them was wrapped. That `get_file` also leaves a partial copy, which the cache would serve.
- **Fix.** The package wraps those methods, and removes the partial copy. Its `cat_ranges` marks the errors that it returns, because they have no traceback. Results for other file systems do not change.
- **Tests.** `test_failed_read_of_a_reference_is_not_absence`, `test_failed_read_in_a_cached_archive_is_not_absence`, with fsspec 2022.11 and, by hand, 2026.9.
- **Cost.** About 2 ms at import, and one type check for each range of `cat_ranges`.
- **Not ours.** With fsspec 2022.11, `get_file` of `tar` appends padding, also for a local archive: 160,512 bytes instead of 160,000. So the test uses `zip`.
