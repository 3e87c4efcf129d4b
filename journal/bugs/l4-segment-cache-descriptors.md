# L4: open segments took all file descriptors

Found by a model that did not write the code.

**Symptom.** After a scrub, a server with many targets refused connections while it showed as healthy.

**Cause.** Each target cached 128 open segments, whatever `RLIMIT_NOFILE` was.

**Fix.** The caches of a thread share half of its connection limit. Scrub repeats a read that failed for a reason other than damage,
instead of counting the blob as damaged.

**Test.** `test_descriptor_limit.py`.

**Cost.** More `open` calls under a low limit. Not measured.
