# Paused readers held a storage server's memory

Found by a model-run test.

**Symptom.** Each reader that stopped in the middle of a large read kept its replies in the server's memory, without a total limit.

**Cause.** The limit on unsent replies was per connection, and did not count the reads that had already started.

**Fix.** A read reserves the size of its reply before it starts. At 256 MiB for a server thread, a connection gets one large read at a time
from each target, and is closed if it takes no reply for 10 s.

**Test.** `api/test_paused_readers.py`.

**Cost.** Each read request is decoded twice. Reads are slower at the limit. Not measured.
