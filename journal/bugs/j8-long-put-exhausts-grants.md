# An upload of over 43 minutes failed

**Found by:** a model that did not write the code.

**Symptom:** the put failed with "256 open grants".

**Cause:** the client took a new grant every 10 s, and a put holds all of its grants until it commits.

**Fix:** once 16 retired grants are held, a grant that is in use is retired only when its ids are used up. Renewals keep
it open.

**Test:** `WholeFile.SlowPutStaysBelowTheGrantLimit`, in simulated time.

**Cost:** garbage of such a grant is collected later.
