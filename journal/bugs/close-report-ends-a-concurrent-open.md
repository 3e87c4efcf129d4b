# The report of a close ended another thread's open

**Found by:** a model that tested the fix of M3. No release had the bug.

**Symptom:** one thread closed a file while another opened it. After a pause of 40 s and another client's unlink, the handle gave ESTALE.

**Cause:** the library reported the close if it had no open handle, although the reply to an open was in flight.

**Fix:** it sends no report while an open is pending on that shard. The next keep-alive then reports the close.

**Still open, by reading:** a report that a broken connection delays behind a later open has the same effect until the next keep-alive.

**Test:** `Sessions.CloseReportDoesNotEndAnOpenWhoseReplyIsInFlight`, which fails without the check.

**Cost:** files that were closed beside an open keep their space for 24 h if the process ends within 9 s without closing its session.
