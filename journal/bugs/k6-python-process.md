# Python aborted at exit, ignored Ctrl-C and kept buffers

**Found by:** a model that did not write the code.

**Symptom:** SIGABRT with a daemon thread in a call; `open` and large batches ignored SIGINT in an outage; `BufferError`
after `pipe`; files could not be pickled on 3.12, or read in a forked child.

**Cause:** Python ends daemon threads by unwinding, here through a destructor. `ridge_open` and a full queue block. The
library keeps a put's data for its redundancy. The classes of `io` define `__reduce_ex__` in 3.12.

**Fix:** the thread blocks instead of unwinding. Opening and connecting run on a helper thread, and a batch stays below
the queue's bound. Only `bytes` are used in place. Files define `__reduce_ex__`, and a child reopens a read-only file
and checks its inode.

**Test:** `api/test_python_process.py`, the fork test of `api/test_fsspec_consistency.py`, and `test_file_modes` under
Python 3.12.

**Cost:** a thread for each `open`, and a copy of buffers other than `bytes`; not measured.
