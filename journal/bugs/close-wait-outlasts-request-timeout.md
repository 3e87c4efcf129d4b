# The wait for closes outlasted a short request timeout

Found by the simulation: seeds 9300731, 9302321 and 9304264 had a timeout without a fault.

**Symptom.** With `request_timeout` at 2 s, a create or `chown` near a quota timed out, instead of succeeding or giving EDQUOT.

**Cause.** If removed files take the room, the shard waits up to 8 s for the reports of their closes. It held the request meanwhile, so the client could not tell that from an outage.

**Fix.** The shard answers at once with a recognizable kBusy. The client repeats the request, and adds the 8 s to its timeout once.

**Test.** `QuotaOrphans.WaitForACloseOutlastsAShortTimeout`, `QuotaOrphans.RefusalOutlastsAShortTimeout`.

**Cost.** Up to about 70 repeats of a waiting request.

**Remains.** By the code, a coordinator still holds the request while another shard waits, as in a rename between shards.
