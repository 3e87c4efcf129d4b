# Twenty bursts on a full cluster with faults

## Runs

All had 16 capped servers, TLS, one disk slowed to 20 operations and 1 MiB a second for 70 to 75 s, one server destroyed meanwhile, and two added later.
The first four preceded the last changes of [351](351-slow-disks-at-peak.md). No run read a wrong byte.

| MiB/s | Full at first; at the end | Bursts verified | Burst 20 / burst 1, durable | Slowest close, s | Slowest read, s | Analysts' p99 before the faults; idle, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 72%; 69% | 3 | 1.04 | 2.4 (1.7 without a fault) | 0.54 | 31 to 51; 16 |
| 4 | 72%; 69% | 20 | 0.99 | 3.7 | 2.7 | 50 to 241; 19 |
| 16 | 73%; 68% | 3 | 1.05 | 1.3 | 0.42 | 38 to 63; 14 |
| 16 | 73%; 68% | 20 | 1.13 | 0.75 | 2.0 | 31 to 55; 14 |
| 4 and 16, four runs | 80% | | ENOSPC after the loss | | | |
| 16 | 77%; 79% | 20 | 1.22 | 6.0 in one burst, otherwise 0.87 | 0.42 | 26 to 29; 12 |
| 16 | 76%; 78% | 20 | 1.30 | 0.92 | 0.41 | 30 to 42; 25 |

In the first run 151 files were listed as lost, all of the burst that ended when the server was destroyed.

## Findings

- **ENOSPC at 80%.** Writers avoid the slow disk, and three bursts later deletions have emptied it: it held 74 of 450 MiB. The other 14 then need 92%,
  which is all that clients may use. An 8+2 file needs ten domains, so the slow disk's space does not help. Avoiding that would mean writing a
  fifteenth of each burst at 1 MiB/s. The same lack of space probably caused the close of 6.0 s. Left as it is, and documented.
- **The backlog after servers join** rose to 80 to 90 MB at 4 MiB/s, and stayed there. It was flat when each burst was protected first. My explanation is the pacer:
  a nearly full cluster makes writers store their own parity, and new space ends that. It was not tested.
- **The analysts' p99** halved in the last two runs, which had metadata nodes of two cores instead of one. During a repair it is 130 ms, because
  the resync window of 0.1 s is the queue that a read meets. G8 is missed.

## G5 in memory

No change was made. `steady` at 73% full on an idle 8-core machine, three runs: burst 20 was durable in 0.58 to 0.70 s, and burst 1 in 0.73 to 0.82 s.

| Machine | `rewrite` / its create burst | `shared` / `large` |
| --- | --- | --- |
| 8 cores, idle, four runs | 0.94 to 1.08 | 2.8 to 3.2 |
| 32 cores, busy, two runs | 1.13, 1.31 | 1.44, 0.93 |

The first machine is no guide: 34 to 49% of its samples cleared fresh pages. In `shared`, page faults took 26%. Its clients hold 3.4 GB until they
close, against 1.0 GB in `large`. [240](240-patches-with-redundancy.md) tried to store records earlier, without a gain.
