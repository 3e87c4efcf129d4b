# Scaling out: how a writer chooses its targets

docs/scaling.md has the set-up and the final figures. Times are to protected, for 20 s of work on each capped disk.

## Problem

Each writer walked its own random order of the servers, 4 MiB at each (a visit). `large` took 24.5 s on 16 servers, 31.8 s on 64 and
34.1 s on 128. `ridge server list` showed that the time is that of the fullest disk at the cap:

| Servers | Stored MiB: least, mean, most | Most / cap | Measured |
| --- | --- | --- | --- |
| 16 | 76, 85, 96 | 24.0 s | 24.5 s |
| 64 | 56, 83, 116 | 29.0 s | 29.5 s |
| 128 | 45, 84, 129 | 32.2 s | 33.9 s |

A client makes about 40 visits: two full rounds of 16 servers, but a random sample of 128. Short visits fix that, and cost CPU,
because long ones make batches large and connections few.

## Stickiness: batching against balance

"Busy" is the amount of its own pending puts at which a writer skips a target. CPU is that of all processes for a file of
`ridge bench checkpoint --workload small --scale 0.08` on one loaded host. Each variant ran at the same time as the first row's, two or three times.

| Step | Visit | Busy | Asks for the load | `large`, 128 servers | `small`, 128 servers | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 4 MiB | | | 31.7 to 34.6 | 34.8 to 36.8 | 367 to 400 us |
| Short visits | 256 KiB | | | 23.9 | 23.5 | +30 to 39% |
| Skip busy targets | 4 MiB of stripes | 512 KiB | | 24.7, 25.1 | 27.9, with the hot file below | +7 to 10% |
| Parity goes to the best 2 of 4 | 1.8 MB of stripes | 512 KiB | Resync, for large units | 21.5 three times | 25.6, 25.9 on 126 servers | |
| The same, finer | 1 MiB of stripes | 256 KiB | The same | | 23.5, 23.6 | +25% |
| A visit starts at the best of 3 | 4 MiB | 2 MiB | Also each writer, once a visit | | 25.5, 25.6 | -1 to +6% |
| **Chosen** (008ea20) | 4 MiB, or one large stripe | 1 MiB | The same | 21.4 to 21.6 | 23.4 to 23.6 | +10 to 12% |

A wrong guess: that a writer's own pending bytes would show which targets have long queues. For `large` it was no better than a
random choice, because a client has only four stripes in flight, and each waits for its slowest unit. A queueing model predicted
22.5 s for that, 20.8 s if only the parity writers compare the load of twice as many targets as they need, and 20.5 s if clients
compare too. So clients do not ask for large units. Parity is a fifth of the bytes, which is enough to fill the gaps.

For `small`, each disk's write rate was sampled four times a second. The disks are at the cap except for 2 s at the end of the
writers' phase, when the pacer still held resync back for the last few commits. That is 1.3 s of the 3.5 s above the limit.

There is no switch. Short visits give the same balance for three times the extra CPU. A busy bound of 2 MiB saves 6% of CPU and misses the
goal of 85%.

## Width: repair speed against the chance of any loss

f0aa9af keeps each chunk within one group of 16 failure domains, and ca89b76 removes that. Both sides stored 3,456 `large` files on 64 capped
servers, 0.26 GB on each. The last two columns count all 41,664 sets of three servers against the output of `ridge layout`.

| Placement | Burst, s | Repair of one server, s | Sets of three that lose a file | Files lost by such a set |
| --- | --- | --- | --- | --- |
| **Any servers** (chosen) | 21.0 to 21.7 | 9.4, 9.5 | 100% | 10 |
| Groups of 16 | 21.6 to 23.0 | 33.1 to 34.5 | 5.4% | 185 |

Three simultaneous losses cost the same number of files on average. Groups make that rare and large, and repair four times slower here;
by the same ratio it would be 40 times on 600 servers, which is hours instead of minutes. Bursts are 5% slower, and a group's
free space can run out before the cluster's.

Groups would suit a site that expects correlated losses and counts any loss as a total one. They are not a switch yet: every writer must agree on
the groups, so they belong in the cluster map, and the experiment derives them from domain ids. Until then, such a site should make the rack its failure domain.

## Repair

Rebuilding a unit of 8+2 needs 8 of 9 sources. Share of the survivors' read cap that repair uses:

| Step | Server's data | 16 servers | 64 | 128 |
| --- | --- | --- | --- | --- |
| Before | 0.3 GB | 87 to 93% | | 45 to 52% |
| Leave out the busiest source; two stripes in a visit | 0.26 GB | 98% | 84 to 85% | 63 to 66% |
| One stripe in a visit | 0.26 GB | 98% | 82 to 87% | 68% |
| The same | 1.0 to 1.2 GB | 89 to 99% | 97% | 93 to 95% |

With 0.26 GB, 128 servers have only 4 s of work, 40 reads each. The two commands take 0.2 s when there is nothing to do, and a model without any overhead
reaches only 87% (69% without the choice of sources). The same model gives 96% for 1 GB. A real server holds terabytes, so the
longer repair is the figure in the manual. The 89% is the third loss of 16 servers, with 13 left; it was not examined.

Sending all nine reads and cancelling the last was rejected by reasoning: a target does not withdraw a queued read, so that adds an eighth to the load.

## A hot file

In some `small` runs on 128 servers the analysts' p99 was 7 to 9 s, against 60 ms. It depended on the seed: the most popular file
had 177 KiB and 49 readers a second, which is twice the cap of its one disk. Targets now have a read cache (956f959).

## Faults of the benchmark on several hosts

- Each host ran an analyst at the full rate, so the load on the most popular file grew with the hosts. `--analyst-rate` is now the total.
- Time to durable included the exchange of reports, which are files on the saturated disks. Each host now reports its own time.
- A waiting host polled for all others at once, which is quadratic load on one shard during the tail of the burst.
- The exchange directory stayed behind, so a seed could not be used twice.
- The idle period included the analysts' first handshakes, and in a burst they shared cores and links with the writers.
  There is now a warm-up, and `--analyst-host`.
- 400 directories were resolved one at a time, and 2,000 lookups timed. With 5 ms and more for each, that looked like a hang.
- A `double` in a command crashed every coordinator: the codec took it for a struct whose only field is itself.
