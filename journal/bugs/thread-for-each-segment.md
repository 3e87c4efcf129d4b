# A storage server kept a thread for each segment that it wrote

**Found by:** the script of an earlier bug, whose setup failed under its limit of 4 GiB of data. No release had the bug: it came with 6370fc0.

**Symptom:** a server had 2,353 threads after 1,200 files, and would have reached any limit on threads.

**Wrong guess:** that the stacks of a fixed number of helper threads had grown past the limit. Nobody had counted the threads.

**Cause:** each directory has its own helper threads. The check for a replaced segment asked for the threads of the segment's own path, as if that were a directory.

**Fix:** `FileSystem::get_identity` takes the directory and the name. The other callers that select threads pass a fixed set of directories.

**Cost:** the check shares the directory's two threads with syncs.

**Test:** `test_server_keeps_no_thread_for_each_segment`.
