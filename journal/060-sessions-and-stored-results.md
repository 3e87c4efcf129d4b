# Sessions, stored results and open files

## Problem

A retry must take effect once, also after failover and after its client was paused for a long time. A session must
cost no round trip. At 400,000 creates a second, neither stored replies nor opens may add a key to each request. The
options below were compared by reasoning. Only the chosen ones were built.

## What expiry means

| Option | Outcome |
| --- | --- |
| Delete the session at expiry, and create it at any request | Rejected. A late retry creates it again and runs twice. |
| An explicit open, with an epoch from the shard | Rejected. One more log write for each shard that a short command touches. |
| A tombstone that refuses the session | Rejected. A client that was paused for 30 s gets errors whose outcome it cannot know, and tombstones still need an end. |
| Expiry releases resources and keeps the results; the next request resumes the session | Chosen. A pause never fails a request. |

Records are purged after 24 h. Each request carries the wall time of its first attempt, and the shard refuses requests
that are no newer than a purged record. Safety does not depend on clocks: a retry has the same bytes, so it has the same
time. A client whose clock is more than a day behind gets one error, and then uses the shard's minimum.

Errors are stored too. Otherwise a delayed duplicate of a create that was answered with `EEXIST` could succeed later.

## Where results go

| Option | Writes for each request |
| --- | --- |
| A key for each result | A put and an erase, doubling a create's two keys |
| The session's record, once for each log entry | About one put when 400 clients each have one request in an entry, and it holds all unacknowledged results again |
| One value for each log entry, in a ring of 256 slots; records only when it wraps | Chosen. One put for each entry, and no erase. |

## Open files

A durable open count costs two log writes for each read of a small file. Deferring every deletion by the session
timeout costs none, but holds the space of every deleted file for 30 s. The leader instead remembers opens in memory,
keep-alives list the open files, and one durable bit for each session tells the next leader whose reports to wait for.
A file that was not opened recently is deleted in the unlink's own transaction.

The remaining gap: if the reply to an open is delayed by more than a keep-alive interval (3 s) while keep-alives get
through, and the file is unlinked in that window, the opener gets `ESTALE`. It never gets wrong bytes.

A client is not told that it lost its locks at expiry. Failing its later writes, as NFS does, is not built.

## Cached directories

Every create changes its directory's times, so in a busy directory that key is always uncommitted, and a lookup that
depended on it would wait for the disk. Directories are cached, and a read depends on the key only until the last
change other than times and counts is known to be committed.

## Bugs

`kSessionRoute` was given the same number as the Raft route, so the first cluster with shards could not elect a leader.
