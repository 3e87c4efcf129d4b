# The check of a restarted target delayed readers

**Found by:** an earlier measurement ([870](../870-open-overload-issues.md)).

**Symptom:** a reader's p99 rose from 0.7 to 6 ms during the check.

**Cause:** one step decoded 268 inodes, and a request waited for all of it.

**Fix:** a step reads its records in turns of 2 KiB. They share one search of the index, one request to the targets and one write of the cursor.
A blob that moves between two turns is covered as between two steps: its transfer repeats the verification.

Each row pools 14 restarts of a target with 150,000 small files, beside a reader that calls `stat`. The host's load was about 200 on 32 cores, so the p99 is noisy.

| Version | Idle p90, p99 in ms | During the check | Restart and check, s | Metadata CPU, s |
| --- | --- | --- | --- | --- |
| Before | 0.40, 1.1 | 1.26, 3.9 | 1.7 | 0.56 |
| Beside it: 16 short steps that each search the index | 0.47, 1.8 | 0.62, 2.2 | 2.9 | 1.17 |
| Before, again | 0.58, 1.7 | 1.67, 4.3 | 1.9 | 0.63 |
| Beside it: turns that share the search | 0.65, 1.8 | 0.93, 3.5 | 2.6 | 1.07 |

The first attempt read four times as many keys, and would seek once for each of up to 256 targets in each short step. Sharing the search saved less CPU time than expected.

**Test:** `Latency.CheckOfARestartedTargetHasShortSteps`. It now polls beside a reader instead of slowing the target, which would count the turns of one step together. Its limit of 32 records is the same.

**Cost:** the check takes about 1.4 times as long, and 1.7 times the CPU time.
