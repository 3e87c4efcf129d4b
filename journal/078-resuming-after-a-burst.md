# How fast resync resumes after a burst

`Resync.WritersGoFirstOnSlowDisksUntilTheQueueIsOld` requires a backlog of about 1,750 files to drain within 3 simulated
seconds of the last write, on disks that take 100 ms. It failed for 4 of 16 seeds. The drain took 2.75 to 3.25 s, and in the
first 1.25 s resync ran at only about 160 files a second: it waits 300 ms for writers, and then raises its task limit from one.

| Growth of the limit in each round | Seeds that pass |
| --- | --- |
| Fourfold | 12 of 16 |
| Eightfold (chosen) | 24 of 24 |
| Sixteenfold | 24 of 24 |

The smaller step is kept because a pause of the writers releases fewer tasks into their way. Its effect on a real burst was
not measured apart; the figures in [071](071-resync-pacing.md) are from the fourfold growth.
