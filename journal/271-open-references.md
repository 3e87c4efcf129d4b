# An open must outlast its slow reply (W17)

## Problem

The leader counted an open until the session's second keep-alive after it. The client lists a file only once the reply has
arrived. So a commit of over 6 s, a lost reply, or two old keep-alives that arrived late ended the open, and an unnamed
or unlinked file was erased. After a failover the same count let the new leader delete before a retried create returned.
`Sessions.OpenOutlastsASlowCommit` fails on 22a004f.

## Options

| Option | Outcome |
| --- | --- |
| Start counting at the reply | Covers the slow disk, but not a delayed reply or late keep-alives |
| The client numbers its keep-alives, and each request carries the number | An open under a lease sends no request, and a new leader cannot tell an old report from a new one |
| The leader's reply to a keep-alive has a timestamp. The client returns it once the opens that were in flight have ended | Chosen. It costs no message, and no rule depends on a duration |

The end of a lease counts as an open at the end of the holder's validity period. Space still returns after two keep-alives.

## A sibling

A metadata thread that was paused or blocked for 30 s expired every session when it resumed, before it read their
keep-alives. That released locks and erased open files. Time in which the thread did not run no longer counts.
`Sessions.PauseOfAllMetadataNodesExpiresNoSession` fails on 22a004f.

## Simulation

Clients hold files open while others unlink them. The planted bug `report-overtakes-open` fails 53 of 200 seeds with
`--fault delay-messages`.
