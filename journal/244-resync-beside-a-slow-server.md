# Changes beside a slow, hung or paused server

## Problem

S4. One slow disk held partial overwrites, appends and immediate syncs for 19 s. Each needed a fold, which read the chunk from that disk, on that server.

## Steps

`SlowServer` in `tests/simulation/files` changes eight files 40 times each, delayed and immediate, and resyncs after each change. One of eight
servers is faulty. The figures are the longest save and the longest resync, in virtual seconds.

| Step | Paused | Disk at 1 to 2 s an operation |
| --- | --- | --- |
| Patches ([240](240-patches-with-redundancy.md)); the worker is a server with bytes that the task reads; a silent worker is left after 0.5 s | Save under 1 | Save 5.8 |
| Hedged resync reads, and puts that leave a slow target | 0.5; 1.4 | 0.5; 0.9 |
| The shard tells the next worker which server was silent | 0.5; 0.5 | 0.5; 0.9 |

A hung disk ends with the same figures as the slow one. The 1.4 s were three timeouts in a row for one server: as the worker, as a source, and as a destination.

`ridge resync wait` still took 3.0 s beside the paused server. It probes every server before it answers, and that probe waits 2 s until the server is marked down.
A shorter probe would report busy servers as unreachable.

## The pacer

It stays on. On 12 capped disks, three runs each, `small` was durable in 13.0 to 13.1 s with it and in 16.6 to 17.2 s without. It was protected in 21.2 to 22.3 s
with it and in 21.5 to 21.8 s without. `large` took 20.8 to 20.9 s against 20.0 to 20.7 s.

## Conversion

`mirror convert` gave up after eight holds of 2 s ([104](104-conversion-under-writes.md)). A hold now doubles up to 8 s, holds follow each other
without letting the writers get ahead, and there is no limit on attempts.
