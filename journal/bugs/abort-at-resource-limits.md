# A program aborted at its limit of threads or of address space

**Found by:** a model that did not write the code.

**Symptom:** under RLIMIT_AS, a get through the library and `ridge cp -r` ended with SIGABRT.

**Cause:** thread pools start threads on demand, and nothing caught the failure.

**Fix:** the pool's other threads run the job, or the caller if it has none.

**Still open:** this was not enough for RLIMIT_AS. The same get now ends with `std::bad_alloc` on the event loop. No coroutine passes
an exception on, and their state is not written to survive one, so catching it could give a wrong answer instead of a crash.

The `ridge` program now prints "out of memory" and exits with 1. A library may not end its program that way. Stopping only its event loop was
considered and not built: helper threads and destructors allocate too, so the abort would remain.

In a few percent of loaded runs the command crashed in `pthread_mutex_trylock`, at a small offset from a null pointer. That fits jemalloc using an arena that it could not create;
there is no backtrace. Neither `narenas:1` nor `tcache:false` prevented it. It stays open, and is that test's only expected failure.

**Test:** `test_tree_is_copied_without_helper_threads` and `test_failed_allocation_is_an_error` failed before.
[failed-buffer-allocation](failed-buffer-allocation.md) continues this.

**Cost:** at the limit, a blocking job can delay the event loop.
