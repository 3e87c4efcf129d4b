# Scaling out, and how long a writer stays with a server

docs/scaling.md has the set-up and the figures.

## Problem

With disks capped at 4 MiB/s and 80 MiB of work for each server, time to protected should stay near 20 s at any size.
For `large` it was 24.5 s on 16 servers, 31.8 s on 64 and 34.1 s on 128.

`ridge server list` after the first `large` run showed why. The time is that of the fullest disk at the cap:

| Servers | Stored MiB: least, mean, most | Most / cap | Measured |
| --- | --- | --- | --- |
| 16 | 76, 85, 96 | 24.0 s | 24.5 s |
| 64 | 56, 83, 116 | 29.0 s | 29.5 s |
| 128 | 45, 84, 129 | 32.2 s | 33.9 s |

Each writer walks its own random order of the servers, 4 MiB at each. A client of `large` makes about 40 such visits.
That is more than two full rounds of 16 servers, which balances them, but a third of a round of 128, which is a random sample.

## Options

Time to protected in seconds, on 16, 64 and 128 servers:

| `kStickyBytesPerTarget` | Runs | `large` | `small` | Fullest / mean at 128 |
| --- | --- | --- | --- | --- |
| 4 MiB | 3, median | 24.5, 31.8, 34.1 | 28.6, 33.6, 36.5 | 1.54 |
| 256 KiB | 1 | 21.7, 22.7, 23.9 | 22.3, 22.3, 23.5 | 1.14 |

256 KiB gives 90% and 93% of linear, against 71% and 77%. Its run was on freshly formatted servers, like only the first
of the other three, and the two builds were not alternated.

The constant stays at 4 MiB for now. Stickiness is what makes batches large and connections few where many servers share one
fast disk. Two alternated pairs there (`small`, scale 0.1, on a host with a load average over 200) had 256 KiB at 706 and
634 us of CPU a file, against 522 and 496 us. Time to protected was noise: 6.9 and 4.5 s against 5.5 and 4.8 s.
One pair of `large` had 33 ms of CPU a file against 30 ms, and 3.0 s against 3.3 s.
Next: repeat it on an idle host at scale 1. If the cost is real, move on after 4 MiB or a fixed time, whichever comes first,
so that slow disks get short visits; or choose the less loaded of two candidates.

## Repair

On 16 servers, repair ran at 87 to 93% of what the survivors' read cap allows; on 128, at 45 to 52%. It was not profiled. The guess
is the same cause: a server's blobs come from about 60 visits with nine partners each, so the reads fall unevenly on 127 survivors. A fixed
delay would also weigh more in 9 s than in 40 s. Repair was not run with 256 KiB.

## Faults of the benchmark on several hosts

Found by reading, before its first such run:

- Each host ran an analyst at the full rate, so the load on the most popular file grew with the hosts. `--analyst-rate` is now the total.
- Time to durable included the exchange of reports, which are files on the saturated disks. Each host now reports its own time.
- A waiting host polled for all others at once, which is quadratic load on one shard during the tail of the burst.
- The exchange directory stayed behind, so a seed could not be used twice.

One mistake on the way: a `double` in a command crashed every coordinator. The codec takes it for a struct whose only field
is itself, and recurses until the stack overflows. The command now carries a `Duration`; the codec still compiles such a field.

## Unexplained

In one of the three `small` runs on 128 servers the analysts' p99 was 9.2 s, against 57 and 58 ms in the other two.
