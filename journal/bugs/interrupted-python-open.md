# An interrupted open emptied the file later

Found by a model-run check of 0.5.0.

**Symptom.** Ctrl-C ended `fs.open(path, "wb")` during an outage. The open then truncated the file after a later `fs.pipe` had returned.

**Cause.** The binding ran each open on a detached thread, which nothing cancelled.

**Fix.** `ridge_open_cancellable` waits on the caller's thread, runs Python's signal handlers every 100 ms, and destroys the open's task before it returns. An open also no longer starts a thread.
Connecting and opening an unnamed file still finish alone, because they change nothing that has a name.

| Rejected option | Why |
| --- | --- |
| Later calls wait for the abandoned open | It would still truncate what another process has written |
| Open without `O_TRUNC`, then truncate | One more round trip, and `O_CREAT` has the same fault |

**Test.** `test_interrupted_open_has_no_later_effect`.
