# Three simulation seeds report an erased open file

**A fault of the check.** Seeds 7309390, 40038074 and 40045000 fail on 8d5bd20 with "open file erased".

**Cause.** An expired session keeps its open files for `orphan_retention`, which the shard's leader measures. The check measured it with the client's clock.
In each seed a `skew-clock` fault ran the leader's clock 5 times as fast. A build that only adds log lines, and has the same trace hashes, shows:

| Seed | Retention | By the leader's clock | By the scheduler | First erasure |
| --- | --- | --- | --- | --- |
| 7309390 | 12 s | 12.000 s | 19.171 to 21.571 s | 22.582 s |
| 40038074 | 32 s | 32.000 s | 12.534 to 18.934 s | 21.558 s |
| 40045000 | 12 s | 12.000 s | 16.177 to 18.577 s | 18.577 s |

**Fix.** The check uses `FastestClockModel`, which at each moment runs as fast as the fastest metadata node. It is stricter than before when the client's clock is fast.
With only the check changed, the three logs are the same up to the former failure, and the seeds pass.

**Rejected.** Comparing each node's elapsed time with the retention, as a prototype did. A new leader continues the remaining time, so two nodes that are fast one after the other end it earlier than either clock shows.

**Tests.** `FastestClockModel.FollowsTheFastestClockAtEachMoment` tests the check. `Sessions.RetentionLastsItsFullTimeByTheClockOfTheLeader` shows the store's behaviour, which has not changed.
