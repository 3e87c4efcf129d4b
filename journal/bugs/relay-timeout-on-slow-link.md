# A relayed call timed out while its bytes were moving

**Found by:** an earlier review.

**Symptom:** with the relay's link at 100 kB/s, a relayed request of 8 MiB failed after 30 s. A direct one waits.

**Cause:** the relay's call had a fixed timeout, and the client saw no progress after the relay had received the request.

**Fix:** `RelayRequest::is_extended_by_progress`, in format 6, passes the option on. The client then leaves the timeout to the relay. It still notices a silent relay as before.
Passing the progress back in Pongs was not built, because a handler has no access to its connection.

**Test:** `Connection.RelayedCallWaitsForTheLinkOfItsRelay` now goes through `NodeRouter`, and also requires the prompt failure for a paused destination.

**Cost:** a relay that answers pings but never runs the request holds the call for 10 minutes, and a transfer that needs longer still fails.
