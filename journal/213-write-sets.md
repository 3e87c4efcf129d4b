# Write sets

## Problem

Every writer walked through all targets (journal/150), so 400 clients and 600 servers needed up to 160,000 TLS connections for a burst. One slow disk
held a write for 19 s, because a put failed over only if its server was silent. docs/scaling.md has the resulting rules.

## Gain in memory

`bench checkpoint --workload large --tls` on tmpfs, 1,000 processes, on a machine with a load average of 60 to 90 from other work. "Before" is the parent of 0042b79, which already has
cheaper TLS and parity on the writer. There are only two pairs of runs.

| | Connections opened | Client CPU for a file, ms | Storage CPU, ms | Protected, s |
| --- | --- | --- | --- | --- |
| Before | 39,219; 38,430 | 11.4; 9.7 | 20.5; 18.7 | 4.85; 4.15 |
| Write sets | 6,169; 5,302 | 7.4; 5.5 | 29.1; 16.9 | 6.33; 4.34 |

The times show no gain, and are not trustworthy at that load. The run with 29.1 ms came first, probably on untouched memory. With the older TLS, at a quarter of the size, one pair gave
86 against 44 ms of CPU for a large file, and 715 against 536 to 593 us for a small one.

## Width, balance, repair and loss

`placement_simulation`: 64 disks of 4 MiB/s, 32 clients with 16 MiB in flight, 80 MiB for each disk, so 20 s at the least. For the old placement it gives 20.8 and 22.9 s,
and real machines gave 21.0 to 21.7 and 23.1 to 23.3. A fatal set is three servers whose loss loses some file. Each row is one seed, unless it has a range.

| `large`, 8+2 | Protected, s | Servers for a client | Fatal sets | Repair of one server, s |
| --- | --- | --- | --- | --- |
| Before | 21.3 | 64 | 97% | 3.9 |
| 14 random targets, no drift | 25.0 | 18 | 40% | 5.4 |
| 14 random targets, drift after 4 MiB | 25.9 | 37 | 74% | 4.5 |
| 12 assigned, no drift | 20.8 | 12 | 16% | 6.7 |
| 14 assigned, no drift | 21.4 | 14 | 26% | 6.7 |
| 26 assigned, no drift | 22.4 | 26 | 85% | 5.6 |
| 14 assigned, drift after 4 MiB; the same without weights by latency | 21.4; 22.0 | 33 | 72% | 4.4 |
| 12 assigned, drift after 8 MiB (the rule for disks without queues) | 20.9 | 22 | 41% | 7.4 |
| 12 assigned, drift after 2 MiB | 21.1 | 43 | 71% | 4.5 |
| **18 assigned, drift after 2 MiB** (the rule for busy disks) | 20.9 to 21.0 | 47 | 89% | 4.5 to 4.9 |

Assignment gives the balance, and drift gives the repair its width. With three times the data, repair takes 9.3 s against 8.7 before. With 128 servers and 80 MiB it takes 3.1 s against 2.3.
Both were measured with 12 members. The drift threshold is 1/256 of what a target stores, so a full disk has been in at least 256 sets. Then nearly every set of three is fatal, as before.
Narrow, fixed sets are therefore no protection at production size, and are not a switch. With only 4 of the clients, each with 128 MiB in flight, the sets widen and the burst takes 20.6 s.

The root group keeps one number for each target and nothing for a writer. A table of memberships with expiry was rejected by reasoning: it needs renewals from idle writers and a bound.
Sets derived from a client's id need no request, but are a random choice once only some clients write.

| `small`, 2 mirrors | Protected, s |
| --- | --- |
| Before | 23.0 |
| Turns of 1 MiB; of 512 KiB; of 256 KiB (4 spare members, drift after 4 MiB) | 25.4; 23.8 to 25.0; 23.0 |
| Turns of 256 KiB, 2 spares, drift after 8 MiB; after 2 MiB | 25.1; 23.2 to 23.4 |
| The same two, polling each member's disk queue every 250 ms | 24.2; 23.1 |
| **8 spares, drift after 2 MiB** | 22.4 to 23.0 |

Turns of 4 MiB used 10% less CPU than turns of 512 KiB in memory. So no single setting suits both, and a writer chooses by the disk time that targets report.
Polling gained too little beside the faster drift: 35255a5 adds it and ce6c2d4 removes it. Squaring the weight by latency made `small` worse (25.1 against 23.2 s).

| `large`, 2 mirrors | 12 servers, s | 64 servers, s |
| --- | --- | --- |
| Turns only | 24.5 to 25.7 | 25.8 to 26.5 |
| **The least busy of four members** | 20.9 to 21.9 | 22.6 to 23.8 |

## Leaving a slow target

The first rule moved a put that was three times slower than usual, unless over two of the writer's targets were that slow. It passed in the simulation, and was wrong on 12 real capped
machines. A light load before the burst had left a usual latency of 10 ms, and a writer with few puts in flight never has three slow targets. The simulated burst had no such prelude.
The abandoned puts were still written. The writer now also asks its members for their queues, and moves only from an outlier or from a target that the root group has marked.

| Real capped machines, one run | `small`, s | `large -N 2`, s | MiB on a disk |
| --- | --- | --- | --- |
| 22a004f | 21.5 | 23.1 (20 servers) | |
| The first rule, 2 spares, drift after 8 MiB | 27.3 | 27 to 33 | 93; 105 |
| 48503f7, which also has a slow start of the writer's copies | 22.6 | 24.4 | 82; 82 |

`large` with 8+2 on 64 such machines took 21.5 s. The choice of the least busy member came after these runs.

In the simulation a slow, hung or paused member holds no write for 1 s. While all other disks have long queues too, a write waits three times the usual latency, which can be longer.
