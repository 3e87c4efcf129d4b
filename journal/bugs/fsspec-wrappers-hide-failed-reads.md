# fsspec's wrappers hid failed reads

Found by a model that did not write the code.

**Symptom.** In an outage, Zarr 2 got fill values from `zip://::ridge://`. With fsspec 2026.9, `blockcache` returned zeros after a failed read, also in a later process.

**Cause.** Both are in fsspec's source, and do not depend on the file system below. `AbstractFileSystem.cat` and `FSMap.getitems` drop every `Exception` under `on_error="omit"`, so no exception class helps.
One outside `Exception` would pass them, but also the handlers of applications. `MMapCache._fetch` records blocks before it fetches them. It also records blocks beyond the size, whose count makes the file look complete.

**Fix.** The package wraps the `cat` of archives, as it did that of `blockcache`. It raises `ReadError` for an error of one of its own file objects, and changes no other result.
A file that gets an `MMapCache` changes that instance's class to one that records each block after its bytes. Removing the records after a failure was rejected: another thread can save or read them first.

**Test.** `api/test_fsspec_wrappers.py`. Debian's fsspec shows only the blocks beyond the size; the failed fetch was checked by hand with 2026.9.

**Cost.** `blockcache` fetches one block at a time. A cache directory that already has such zeros keeps them.
