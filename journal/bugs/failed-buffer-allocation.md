# A failed allocation of a data buffer ended the program or the mount

**Found by:** a model that did not write the code ([abort-at-resource-limits](abort-at-resource-limits.md)).

**Symptom:** under RLIMIT_DATA, a get, a put or an upload through the library aborted with `std::bad_alloc`. A mount under RLIMIT_AS exited, and lost its buffered writes.

**Cause:** no coroutine passes an exception on, and nothing caught it where the buffer was allocated.

**Fix:** `try_allocation` surrounds those allocations. [docs/limits.md](../../docs/limits.md#memory) has the results, and [930](../930-failed-allocations.md) the reasons and what remains.

**Test:** `test_failed_allocation_of_a_buffer_does_not_end_the_program` aborted before, in all three cases. It replaces
`test_failed_allocation_in_the_library_is_an_error`. The mount's part was [undone](mount-at-memory-limit-keeps-pages.md).

**Cost:** none without a failure.
