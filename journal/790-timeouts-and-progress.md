# Timeouts count the time without progress

A client starts all puts that its 256 MiB of buffers allow. On a link of 24 Mbit/s they need 90 s, and each had 30 s. A put that timed out had often been sent in part, so its
retry made the queue longer. Reads failed in the same way, and so did a put that busy disks refused with `kBusy` for 60 s.

## What counts as progress

| Option | Outcome |
| --- | --- |
| A longer timeout, or one in proportion to the client's queued bytes | Rejected. It needs a least link rate, and delays the error for a hung disk |
| A window of bytes in flight | Rejected. One blob can take minutes, other clients share the server, and a window that suits a slow link starves a fast one |
| Any byte on the connection | Rejected. A server with a hung disk answers pings, and the calls to its other disks |
| Bytes that TCP has acknowledged | Rejected. It covers the link only, not the server's queues |
| Progress of the call or of an earlier one | Chosen. Only finitely many calls are earlier, so a hung call always ends |

The client sees replies. Only the server sees that a request is arriving, moves up in the queue for memory, or waits for a disk that serves other clients. It reports the first such call in
the unused call id of a Pong. Both sides ask "when did an entry up to this one last advance?", which `ProgressLog` answers from a stack of at most 600 records.

Replies are not in the order of calls, so a ready reply can wait behind later ones. The timeout stands still while those arrive, for at most 80 MiB.

The rule is an option of a call, which `call_shard` and `call_target` set. A load query, a probe or a change log put is useless when late, and a long poll's reply shows no progress of other calls.

## The retry loops above the transport

| Loop | Rule | Why |
| --- | --- | --- |
| `call_shard` | The 60 s grow by the time that an attempt spent behind progress | A restart would never end: beside other traffic, nearly each attempt has an earlier call that finishes |
| `BlobWriter` | The 60 s restart at the last progress of a put that failed, at most [four times](bugs/writer-retries-failing-puts-forever.md), and at `kBusy` | A server that restarts after 80 s of upload must get its 60 s. Successful puts do not count, or immediate sync would upload forever beside a dead domain |

The silence timeouts are unchanged, so a dead peer is detected as before.

## Measurements

One run each, on a loaded host, with `tc` on loopback and a queue of 2 MB. A `cp` that fails gives up some files, so its time says nothing.

| Case | Link | Errors before | After |
| --- | --- | --- | --- |
| `cp` of 80 files of 4 MB to 3 servers | 24 Mbit/s | 41 | None, 112 s, 343 MB sent |
| The same from them | 24 Mbit/s | 60 | None, 112 s, 342 MB |
| 20 files to 8 servers; from them | 6 Mbit/s | 13; 17 | None, 112 s each |
| 50 files, 4+2 with immediate sync | 24 Mbit/s | 27 | None, 106 s |
| 60 files through a mount, 64 threads, 4+2 | 24 Mbit/s | 35 | None, 131 s |
| 80 files from a mount, 64 threads, 4+2 | 24 Mbit/s | Unfinished after 9 minutes, with errors | None, 413 s, 1,403 MB |
| The same, if read-ahead keeps its prefetches | | | None, 159 s, 488 MB |

The last rows were a surprise. Read-ahead took a reader that had waited for 2 s for an idle one, and cancelled prefetches that the servers still sent.

A limit on a client's concurrent puts was written and removed: the C API and `ridge bench` have one already. 520,000 puts in progress from 32 clients, on four cores,
failed neither before nor after, so the report of EIO at that load was not reproduced.

## What remains

- Before format version 6 is finalized, only replies count, so one blob that needs over 30 s still fails.
- A relayed call has a fixed deadline: its caller cannot see the progress between the relay and the destination.
  The timeout of a resync task [doubles](bugs/resync-never-ends-on-slow-link.md) instead.
- A link whose round trip exceeds the silence timeouts (2 s for a target, up to 8 s for a shard) looks dead.
