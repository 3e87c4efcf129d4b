# A child that was forked during a TLS key update hung

**Found by:** a review of the journal.

**Symptom:** with a key update for each record, a child hung in its first handshake after 192 forks.

**Cause:** a key update looks up algorithms under OpenSSL's global locks, and `fork` waited only for handshakes.

**Fix:** `fork` also waits for every call that encrypts or decrypts, because any received record may be a key update.

**Failed attempt:** `mirror convert` can in principle retry for ever. With four continuous writers and simulated disk
latencies of 3 s and 9 s it ended each time, in one run with a timeout, so its loop is unchanged.

**Test:** `TlsSession.WorksInAChildForkedDuringKeyUpdates`.

**Cost:** one shared lock for each sent record and each received batch; not measured.
