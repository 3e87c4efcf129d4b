# Where the CPU goes after writer resync (G7, G14, G16)

All figures are from a busy machine, with 75 servers and 50 clients pinned to 4 cores, which is the full-size run's
number of processes for a core. Targets are in memory and TLS is on.

## Why a large file cost the metadata nodes milliseconds

It is not the file. `large` spent 5.4 ms there for each, and 4 s of its burst had these requests:

| Request | Count | Grows with |
| --- | --- | --- |
| Raft messages | 5,228 | Mostly time: heartbeats and the confirmation of reads |
| Analysts' lookups | 2,552 | Time |
| Leader searches | 871 | Processes |
| Grant queries, probes, space reports, keep-alives | 1,168 | Time |
| Creates, and later commits of parity | 294, 136 | Files |

The figure is a steady load divided by few files, whose commits are too rare to share a Raft round. It fell to about
2 ms with a shorter burst and 60 lookups a second instead of 500. We changed nothing for it.

## A small file

385 µs before write sets: client 131, metadata 80, storage 173. G7 asks for 300.

| Role | Largest parts, in percent of the role |
| --- | --- |
| Client | `send` 17, TLS 13, libc (mostly copies) 11, jemalloc 8, page faults 4; no function of ours above 2.1 |
| Metadata | The store's write buffer 11.5, `send` 9; nothing else above 5 |
| Storage | `fallocate` of tmpfs pages 20.5, writes 9.5, TLS 12, `recv` 6 |

| Attempt | Result |
| --- | --- |
| Parity straight from the slices of a write, without flattening each unit; one checksum for equal copies | Kept. Not measured alone |
| `SCHED_BATCH` for all processes | 432 and 541 µs against 582 and 519: within the noise. Not kept |
| Huge pages for jemalloc | 663 and 525 µs, and twice the memory. Not kept |

Not tried: smaller coroutine frames, and profile-guided layout. The five frames from `Client::put_file()` to
`NamespaceClient::create()` take 16 KB, half the mean file. Their own time is about 5% of the client's.

A client holds about 10 MB, so 400 of them take 4.0 GiB of G14's 10. Writer resync added 0.5 GiB to that, and took 3.2 GiB
from the servers.
