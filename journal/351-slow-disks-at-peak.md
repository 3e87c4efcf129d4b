# One slow disk at the peak of a burst

## Problem

G9 was missed on capped machines: a close took 6.9 s and a read 8.2 s. The tests of [244](244-resync-beside-a-slow-server.md) passed, because
their other disks were idle. `fault_simulation` saturates 16 capped disks first, and reproduced both waits.

Unless stated, figures are the longest request in virtual seconds, with seed 1 at 4 MiB/s. Without a fault the longest write takes 0.9 to 1.3 s.
That is the floor: the writers have 30 MB in flight, and the disks take 64 MiB a second.

## Causes, and each change's own gain

| Case | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Write beside a disk with a tenth of its bandwidth | A put moved only if its target had 8 times the queued bytes of its peers | Compare times instead | 7.9 | 1.8 |
| Write beside a hung disk | A stripe moved only once. After a false alarm it met the hung disk | Up to three moves; a relapse doubles the avoidance | 6.5; over 25 with the row above | 2.1 |
| Read, a server destroyed beside a slow disk | Repair queued up to 16 MiB of reads on the slow disk | A latency window for resync reads | 9.7 | 0.43 |
| Write of small files, the same faults | Repair and the unpaced backlog queued 16 MiB of writes | The same for writes, while clients write | 8.0, at 26 MiB/s | 3.1, at 41 MiB/s |
| `resync wait` beside a paused server | The probe waited for 2 s of silence | The first round skips one straggler. A later round asks again | 2.2 with its put, at 16 MiB/s | 0.52 |
| Read on machines, a server destroyed beside a slow disk | Probably a rebuild without hedge budget, which waited for the same 2 s | A client's rebuild hedges after 0.3 s without a budget | 2.0 | 0.42 |

Background reads were also cut from 1 MiB to 512 KiB, because one of them held a disk of 1 MiB/s for a second. Their cost on fast disks was not measured.

## Telling a slow disk from a long queue

The last column is `placement_simulation --storage 16 --clients 8 --window 2` without a fault, two seeds.

| Rule | Hung disk | Slow disk | Burst, s |
| --- | --- | --- | --- |
| 8 times the peers' queued bytes | 6.5 | 4.6 | 24.6, 24.8 |
| The oldest operation is twice as old as the peers' (b932283, replaced by cb6cec8) | 2.1 | 1.8 | 26.2, 25.6 |
| The oldest write took twice what the peers need for the bytes written meanwhile, and at least twice their mean latency | 2.7 | 2.8 | 24.3, 24.2 |
| The same without that floor | 1.6 | 2.0 | 24.3, 24.2 |

Age alone also marks a healthy disk whose queue is long by chance, and each false alarm writes a blob twice. The product has the last rule, with two
guards: a floor of a quarter of the mean, and the peers' own running writes. Without the second, all disks that became slow together looked like outliers.
With three seeds on a later main it gave 2.4 s, 2.7 s and 24.7 to 25.1 s. The guards' own cost was not separated from the seeds.

Two more ideas were tried in five cases each, and never committed.

| Idea | Result |
| --- | --- |
| A member with an overdue put misses its next turn | No consistent gain: 1.8 became 2.2 s, and 8.2 became 7.4 s |
| No limit on the number of overdue targets | The same, but 14.6 instead of 8.2 s with deep queues |

A faster verdict had a side effect. Puts left a silent server before their timeout, so nobody reported it as half-connected. A timeout now starts that probe too.

## Still missed

docs/scaling.md has the figures at 16 MiB/s.

- A write beside a slow or hung disk takes 1.1 s there, and up to 1.6 s for small files. Detection needs twice a batch's normal time, and the second put queues again.
  Racing the old put against the new one would allow an earlier move. It was not built.
- A metadata leader that cannot receive holds `resync wait` for 4 s, probably because the root group and the shard are found one after the other.
- `resync wait` beside a read-only disk takes up to 5.1 s at 4 MiB/s, probably until the file's blobs are drained.
- `rm -r` of 5,000 nested directories is unchanged. Each `rmdir` is a two-phase commit that must follow its child's, so 9.5 s are 1.9 ms a level.
  Keeping a first subdirectory on its parent's shard would make it one commit. It was not built.
