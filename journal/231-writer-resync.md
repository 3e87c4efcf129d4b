# The writer as the resync worker (G16, G7)

## Problem

Delayed parity moved 2.1 bytes for each byte, where 1.25 is the least. Each small file cost a task, a second commit, a
queue entry and a connection between two servers. [074](074-resync-source.md) had rejected resync from the writer's memory on
one shared disk without TLS. That version started after the put had returned, so it always paid the second commit, and its
copies competed with first copies on a saturated disk.

## Design

The writer stores redundancy at the same time as the first copy and waits only for the first copy. What is durable by then
is in the commit. Otherwise the commit claims the chunk, and one later request for each shard carries all that finished
meanwhile. In `small` (75 servers, 50 clients), 25,000 files needed 1,129 such requests and no server task.

| Question | Options | Choice |
| --- | --- | --- |
| When to start | After the commit; when the client is idle; with the first copy | With the first copy. The others hold data (16 GB for `small`) and always need a second commit |
| Wait briefly for a late copy | Saves second commits | No: `close` would depend on the slower server |
| Where claims are kept | In the inode; in the leader's memory | In memory. The queue entry is durable as before, and a lost claim costs only duplicate work |
| What identifies the write in the later request | Its generation; its blobs | Its blobs, which are never reused. The result then goes through `apply_resync()` like any worker's |
| Saturated disks | Hold the copies in the client; leave them to the servers | The servers, whose pacer already puts writers first. It is decided before the first copy is sent, so its target still caches it |

## Its own gain

Targets in memory, TLS, 1,000 processes, an idle 32-core machine, alternately. Both sides are one program, with
`resync_buffer` 0 or 128 MiB.

| `small`, before write sets | Durable, s | Protected, s | Client + metadata + storage CPU, µs | Connections | Storage memory, GiB |
| --- | --- | --- | --- | --- | --- |
| Servers | 11.2, 9.0, 9.1 | 13.7, 10.7, 10.7 | 119 + 145 + 373 | 19,700 | 9.5 |
| Writer | 9.0, 9.4, 8.7 | 9.1, 9.5, 8.8 | 195 + 94 + 262 | 14,900 | 6.3 |

CPU, connections and memory are medians. The first run met untouched memory. The stream limit was 2.3 to 2.6 s.

With write sets, at `--scale 0.1` on 8 cores of a busy machine. `shared` and `rewrite` ran only once on each side, so trust
their counts more than their times.

| Burst | Resync by | Durable, s | Protected, s | Network bytes for a byte | Connections | Storage memory, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `large` | Servers | 2.21, 2.16, 1.62 | 2.27, 2.23, 1.67 | 2.16 | 1,143 to 1,270 | 1.1 |
| `large` | Writer | 1.38, 1.06, 1.03 | 1.40, 1.10, 1.07 | 1.26 | 93 to 238 | 0.4 |
| `shared` | Servers | 0.77 | 1.78 | 2.31 | 1,539 | 1.7 |
| `shared` | Writer | 0.86 | 0.94 | 1.27 | 278 | 0.7 |
| `rewrite` | Servers | 4.56 | 4.61 | 2.41 | 1,113 | 0.8 |
| `rewrite` | Writer | 2.35 | 2.40 | 2.22 | 687 | 0.7 |

The stream limit of `large` was 0.61 to 0.76 s.

## Guarding the time to durable

The round trip of a put is no sign of saturated disks: with 1,000 processes on 32 cores it takes hundreds of milliseconds,
and there the servers' resync only adds CPU. So a target reports the time from a blob's arrival until it is durable. With
125 processes on 4 cores, the client's mean of that was 1 ms at the median and 14 ms at p99.

`placement_simulation --storage 16 --clients 8 --stored 64`, in virtual seconds, one seed, before write sets. Each cell is
durable / protected.

| Case | Servers | Writer, earlier rule | Writer |
| --- | --- | --- | --- |
| `-N 2`, disks at 4 MiB/s | 10.8 / 17.4 | | 10.8 / 17.4 |
| `-N 2`, the same with a 2 MiB window | 13.8 / 19.8 | 15.1 / 20.2, with a threshold of 50 ms | |
| The same, on a later commit | 16.2 / 20.9 | | 16.2 / 20.9 |
| `-N 2`, disks at 40 MiB/s, 2 MiB window | 1.5 / 2.1 | 1.9 / 2.1, with 50 ms | |
| The same with `--stored 160` | 4.1 / 5.1 | | 4.1 / 4.9 |
| 8+2, disks at 4 MiB/s | 16.1 / 16.2 | | 16.5 / 16.5 |
| `-N 2`, the clients' link at 64 MiB/s | 8.1 / 8.1 | 16.1 / 16.1, ignoring the link | 8.1 / 8.1 |
| 8+2, the clients' link at 128 MiB/s | 6.4 / 6.4 | | 8.0 / 8.0 |

We first meant to leave a slow link to the setting, but a default that doubles the time to durable is wrong. While it
uploads, the client now samples `SO_MEMINFO`: a socket with packets in the device's queue waits for the link, and one without
waits for its peer. With two mirrors, `ridge cp` sent 2.00 bytes for each byte on plain loopback, and 1.00 behind a `tbf` queue
of 400 Mbit/s. A bottleneck beyond the host, such as a rack's uplink, is not detected.

Parity of up to 26% always stays with the writer. That is the share that the pacer gives resync on disks, and the servers
would move 68% more bytes for it. The last row is the price, and `resync_buffer = 0` avoids it.

On real capped disks a burst then took 27 s instead of 21.5. We suspected this design: the first megabytes pass the cap, a
whole window of copies starts, and those that wait for 3 s lose their claims and are written twice. The guess was wrong. The
burst was slow with `resync_buffer = 0` too, and the cause was the failover of slow puts. Both effects are possible, though, so
the client now renews its claims, and its copies start with a window of 3 MiB. Neither was measured alone.

## A writer that lies

| Check | Verdict |
| --- | --- |
| The blobs are unused ids of the session's grants, and attach only to the layer that they name | Done, so no other file can be harmed |
| Copies of the same shape have equal checksums | Done, for immediate writes too. It catches faults, not forgery |
| The CRC of parity from the CRCs of the data | Impossible: CRC32C is linear over GF(2), and no row of the Cauchy matrix is a plain XOR |
| Targets attest a fingerprint that is linear over GF(256) | Not built. A public one can be forged, and a secret one leaks to a client that chooses the inputs, unless we design a cryptographic protocol |
| A server encodes again | That is server resync |

So background resync is for `mount` and `admin` keys, which can destroy any file anyway, and `user` keys get the servers.
Wrong parity never becomes data, because of the rebuilt unit's checksum, and `mirror verify` finds it. Until then the file
is reported as more tolerant than it is. A `user` key can still do that to its own bytes through a commit with parity, as
it always could.

## One write path

Puts and open files each had their own code to store, commit and retire grants. Both now call `WritePath::store_chunk()` and
`commit()`, so a mount gets all of the above. `FilePutter` remains as a front end that feeds chunks from a source, and
`FileWriter` as one that buffers and orders writes. Each keeps its own retry loop. A put through the buffers would lose its one
atomic commit for files that are larger than they are.

## Checks

The random simulation draws `resync_buffer` for each client. It catches the planted bugs `no-takeover-from-writer` and
`writer-resync-ignores-later-writes`. Wrong guess: that immediate writes could store their parity as a separate stripe, to
share all code. The selector of that time then ranked an unreachable server last and never reported it.
