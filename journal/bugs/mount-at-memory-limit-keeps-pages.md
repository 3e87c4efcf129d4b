# A mount that survived a failed allocation kept stale pages

**Found by:** a model-run check of [failed-buffer-allocation](failed-buffer-allocation.md), before any release had that change.

**Symptom:** a mount wrote 100 MiB with 30 to 100 MiB of address space left. Other mounts' saves to a file that it had mapped then failed after 60 s.
When it was cut off, such a save succeeded, and the mapping kept the old bytes, also after the network had healed (3 of 3 runs).

**Cause:** the mount stayed at its limit, so it could not map the stack of a thread that drops pages. Its event loop still renewed the watchdog's deadline.

**Fix:** a failed allocation ends a mount again, and the watchdog then drops the pages. A `new_handler` does this, because the mount shares the library's code.

**Test:** `test_failed_allocation_of_a_buffer_ends_a_mount` got ENOMEM from a running mount before.

**Cost:** such a mount loses its unsaved writes, as in 0.5.0.

The same happened [without a failed allocation](mount-without-threads-keeps-pages.md).
