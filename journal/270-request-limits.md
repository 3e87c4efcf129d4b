# No request may abort a server (W16)

## Problem

A shard stores each mutation's reply until the client acknowledges it, and acknowledgements are cumulative. One stalled
request and 4,100 replies of 4 KB made the session's record pass the store's assertion at 16 MiB. A new leader replayed
the journal and aborted too. `RecordSizes.SymlinksAreCreatedBehindAStalledRequest` aborts 22a004f with "a write of
17105901 bytes is too large".

## Audit

I read each `RIDGE_ASSERT`, `.at()`, `.value()` and `expect_value` of the server code, and each `put` whose value a
client can grow.

| Value or assertion | Reachable? | Now |
| --- | --- | --- |
| A session's record | Yes, also by opening one symbolic link repeatedly | Bounded by bytes |
| One slot of the reply journal | By reading: replies that write nothing else do not count towards the log's bound. A test with 4,500 concurrent replies did not put them in one entry | A slot that would pass the journal's bound is not written; the records are |
| A prepared partition of a directory | By reading: a request just under 16 MiB gives a record just over | Refused at 15 MiB |
| A chunk's mask (`data_ranges`) | Yes. Hole punches had no backpressure, and a fold that a write overtakes does not merge the mask. About 1.4 million ranges pass 16 MiB | The mask counts towards the patch bound. At 7 MiB a record takes no patch, hole or unsaved range |
| Locks, links, attributes, audit, change log and deletion batches | No: each has a count or size limit | |
| Cursors of listings, checks and scans | No: only stored keys are parsed | |
| Secret generation of a relayed identity | No: checked on delegation | |
| Blob sizes, offsets, unit shapes, target and grant ids | No: validated first | |
| Open files and lease holders in the leader's memory | No assertion, but no bound | Bounded |

## Options for stored replies

| Option | Outcome |
| --- | --- |
| Spread the record over several keys | Rejected: one client could make the shard rewrite 70 MB every 256 log entries |
| Replace large results by an error | Rejected: a retry would get "unknown outcome" without a fault. It remains only for a store that 22a004f left over the limit, which must open |
| `kBusy` over 4 MiB, except for the oldest request | Built. 2,250 concurrent requests of one client timed out: a retry carries its first header, so only keep-alives advanced the acknowledgement, by a few requests each |
| The same, except for the oldest 1,024 | Chosen |

The reply to a new symbolic link also omits the target, so the reported case does not even wait.

## Fuzzing

`RequestFuzzing.NoRequestAbortsAServer` fills 45 kinds of request by reflection, with known ids and boundary values, and
mutates valid commits. 1,200 seeds (1.9 million requests) found no further abort.
