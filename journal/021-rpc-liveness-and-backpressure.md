# RPC: silence, backpressure and buffers

These options were compared by reasoning. Each rejected failure is a test in `tests/unit/rpc/`.

## Telling a dead peer from a slow one

| Option | Outcome |
| --- | --- |
| Compare the clock with the time of the last byte | Rejected. After the caller itself was paused, every peer looks silent. |
| Count four quarter-intervals without a byte | Chosen. A pause of any length counts as one interval. Each call counts for itself, so an idle connection has no timer. |

A ping waits behind the requests before it. A server that is not reading, or that is receiving over a slow link,
therefore sends pongs unasked. A silent connection takes no new calls, because TCP's backoff can outlast a
partition by minutes; its calls with a longer timeout keep waiting on it.

## Backpressure

| Option | Outcome |
| --- | --- |
| One memory budget; stop reading when it is used up | Rejected. Client commits wait for Raft, and Raft's messages would wait behind them. |
| A second blocking budget for servers | Rejected. Resync handlers call other storage servers, so two full servers would wait for each other. |
| Block clients, and answer servers with `kBusy` | Chosen. |

Memory is charged when the header arrives, before the allocation. A client that is paused in the middle of a large
request would keep its share, so the server closes that connection after 10 s.

On the client, a request stays in its call until the socket can take it. A cancelled hedge leaves nothing queued
behind a stuck connection, and the queue needs no bound of its own.

## Buffers

A fixed 64 KiB buffer at both ends of 100,000 connections would be 13 GB. A reader holds 512 bytes, and 32 KiB only
while reads fill it. A body over 8 KiB is received into its own allocation, which has 512 spare bytes so that the
same `recv` takes the next header. Smaller bodies are copied out, so that they pin nothing.

## Cost

`build/tests/bin/rpc_benchmark`, both threads pinned to one core of a busy 32-core AMD EPYC virtual machine. CPU time
for one call, as the range of four runs:

| Concurrent calls | Attachment | Client | Server |
| --- | --- | --- | --- |
| 256 | none | 1.3 to 3.2 us | 1.1 to 1.3 us |
| 1 | none | 15 to 17 us | 14 to 17 us |
| 64 | 32 KiB | 7 to 13 us | 22 to 32 us |
| 8 | 1 MiB | 320 to 380 us | 240 to 410 us |

Unpinned, one run gave 14 us and 10 us for the 32 KiB row. The difference has not been profiled.
