# A file was not protected just after both waits had returned

**Found by:** the simulation, seed 20043807 on 487dd19. A model that did not write the code also found the lower tolerance, after the replacement of a failed server.

**Symptom:** two of four servers are failed and return. 0.5 s after the faults, `repair wait` and `resync wait` have returned, and
the final check finds `files-1/file-2` not protected. It has no stale mirror, but two chunks need resync.

**Cause:** the [fix of A5](a5-colocated-mirrors.md) made a chunk need resync if two of its mirrors share a domain while another usable domain is unused.
That depends on targets which hold none of its blobs, so nothing derived the flag again when a failed server returned. The file kept its lower tolerance for ever, unless
something else stored the chunk. It then turned from protected to unprotected without any change. In this seed, breakpoints showed that the sweep of a released snapshot did so.

**Fix:** such a chunk has its own flag, `needs_separation`. It keeps the file queued, but protected. An index lists the colocated chunks, and the shard
rechecks them when another domain accepts blobs, and at the start of a term.

**Tests:** `Redundancy.FileStaysProtectedWhenFailedServersReturn` and `MirrorsAreSeparatedAfterFailedServersReturn`. Their first versions passed without the fix,
until they waited for the shard to adopt the failures before the put.

**Cost:** one key for each colocated chunk, and a background scan of those after a failover. Not measured. The waits do not wait for that scan. A chunk that an earlier
release stored is indexed at its next change, or at the next restart of one of its servers.
