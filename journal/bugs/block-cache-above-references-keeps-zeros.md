# A block cache above references served zeros after an outage

- **Found by** a model-run check of [the fix for references](fsspec-references-hide-failed-reads.md), with fsspec 2026.9. Version 2022.11 cannot combine these wrappers.
- **Symptom.** The first read in an outage raised `TypeError`, or omitted the key. Each later read returned zeros, also after the outage.
- **Cause.** fsspec's `MMapCache` records a block before it has the bytes. The package replaced that cache only in its own files, and here it belongs to fsspec's `ReferenceFile`.
- **Fix.** The package also replaces it in a `ReferenceFile` whose target is a `ridge://` file.
- **Test.** `test_block_cache_above_references_records_no_failed_read`. It is skipped with fsspec 2022.11. By hand with 2026.9, it failed before and passes now.
- **Cost.** Such a cache fetches its blocks one at a time.
