# Stored opens say whether they write

## Problem

A new leader treated each stored open of a mount as a range lease on the whole file. So a dead mount that had only read a file blocked
its writers for 30 s after a failover, and a stopping one, which reclaims nothing, for as long as its session lasted. The libraries were not
affected: they have no stored holder. [Journal 410](410-range-leases-last-as-long-as-the-session.md) had rejected this format change.

## Design

- An open for writing stores the mark, so the request for the lease that follows needs no second log write. That request sets it too, if it is missing.
- The pass that erases unneeded opens also clears the mark of a session that can have no range lease. A mount that has closed its writable handle
  and still reads is then a reader.
- A new leader keeps the marks of the sessions that have not reclaimed yet. Otherwise a second failover would lose their leases.
- Only the holder of the key that owns the session counts, because no other could reclaim.

The planted bug `writer-stored-as-reader` clears the mark of a writer. Seed 239 found it.
