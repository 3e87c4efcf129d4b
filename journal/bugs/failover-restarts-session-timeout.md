# Failovers kept a dead mount's files unwritable

**Symptom.** The black-box test with 1,000 processes (3 minutes, at a load average of 500 to 700) reported 78 writes of two files that failed with EIO after 60 s.
Reads of those files and writes of the shard's other files worked.

**Cause.** A killed mount had both files open for writing. A new leader treats such a file as leased until the session expires, and each leader started
the 30 s again. The shard changed its leader six times, 7 to 24 s apart, so the writes resumed only after 95 s, 30 s after the last change.
One restart of a leader gives two changes, because the leadership returns. Locks of a dead client had the same delay.

**Wrong guess.** The log was full of waits for the dead mount's content leases. Those end 3 s after each failover.

**Fix.** At each check for expiry, the leader stores the silence of each session that has open files and has been silent for a fifth of the timeout.
The next leader continues from there, and a contact discards the value. Only time during which a leader ran counts, so an outage still expires no session.

| Option | Verdict |
| --- | --- |
| Store the time of the last contact | It needs a write for each keep-alive, and synchronized clocks |
| Store the silence of every session | Idle clients let their sessions expire. Each would cost 8 more writes on each shard (calculated) |
| Discard the value at the next check instead of at the contact | A confirmation of a lock promises another timeout, so its reply must wait until the value is gone |

A failover still adds up to 6 s of silence that was not stored, or 3 s once some was, and the election. Leaders that each last under 3 s make no progress.

**Tests.** `Sessions.SilentSessionExpiresAcrossRepeatedFailovers` and `Sessions.ContactDiscardsTheStoredSilence`. The simulation's `check_silent_session`
finds the planted bugs `failover-restarts-session-timeout` and `contact-keeps-stored-silence`.
