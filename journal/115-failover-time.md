# The wait that a fault causes at peak (G9)

## Problem

The goal is at most 1 s after a storage server is killed or paused, and 3 s for a metadata leader. The only figure was a slowest
close of 4.9 s for `large` at scale 1 with a killed metadata node. It had no control, and a close in a burst mostly waits for the disk.

## The protocols' own wait

`tests/unit/client/failover_time_test.cc` injects each fault in virtual time, with disks that are not saturated.

| Case | Before | Change |
| --- | --- | --- |
| Read, paused server | 2.0 s in that test. Hedged reads used up their 2 MiB budget, and a cancelled read does not mark its target, so later reads waited for the default silence timeout | 0.6 s of silence while another source remains. Unlimited hedging was rejected: journal/005 has its cost |
| Write, paused server | 0.8 to 1.0 s before the second write starts, because silence is counted in quarters (from the code) | 0.5 s |
| Paused leader | 2.0 to 2.5 s, and again for the next shard on that node (from the code) | 1.2 s, about an election timeout. One failure drops the node as the cached leader of all its shards |
| Killed leader | An election, 1.0 to 1.5 s | None |

The 0.5 s first applied to every attempt, so a client whose handshakes all took longer could never have written. It now applies to the first attempt only.

## Measured

```sh
ridge bench checkpoint --workload small --scale 0.35 --storage 600 --clients 400 --meta 5 --depth 8 --fault FAULT --fault-delay 1s
```

Commit 94ac31c, on a 32-core AMD EPYC virtual machine whose host was contended (its CPUs waited 350 to 810 s in total in each two minutes).
`--depth 8` keeps 3,200 files in progress, so the median close is 105 to 148 ms and the fault's wait stands out. No read was wrong.

| `FAULT` | Runs | Slowest close | Slowest analyst read | Goal |
| --- | --- | --- | --- | --- |
| None | 3 | 0.27 to 0.98 s | 0.10 to 0.98 s | |
| `kill-storage` | 3 | 0.36 to 0.63 s | 0.12 to 0.38 s | 1 s |
| `pause-storage` | 1 | 0.66 s | 0.22 s | 1 s |
| `kill-meta` | 3 | 1.52 to 1.73 s | 1.26 to 1.49 s | 3 s |
| `pause-meta` | 3 | 1.38 to 1.42 s | 1.23 to 1.25 s | 3 s |

The script's timeout cut off the other two runs of `pause-storage` after 38 and 44 s; complete runs took 37 to 49 s. Three more at `--scale 0.15`, on commit
4827f65 and a 32-core machine with a load average of about 60, gave 0.60 to 0.64 s for the close and 0.04 to 0.18 s for the read.

`--workload large` at scale 0.35 with the default depth, one run each. Its median close is 1.1 to 1.4 s, so queueing alone exceeds 1 s:

| `FAULT` | Slowest close | Slowest analyst read |
| --- | --- | --- |
| None | 2.63 s | 0.09 s |
| `pause-storage` | 3.23 s | 0.08 s |
| `kill-meta` | 2.40 s | 1.36 s |

The 4.9 s at scale 1 was not measured again.
