# No polling for callers that mostly wait

**Problem.** The mount [polls](341-fuse-round-trips.md) once a thread has sent 16 requests less than 1 ms apart. One `open` by a path 8 deep has 19.
So on a host with an idle CPU, the mount began to poll at the end of each walk, and went on for 1 ms while the create waited for its shard. A reply thread did the same.
The client hosts of [690](690-where-the-time-goes.md) were 27 to 39% idle, and a rank waited 50 ms for a create. Earlier measurements missed it, because their hosts had no idle CPU.

**Change.** After a pause of 10 ms, a thread needs 80 prompt requests. A shorter pause only halves its count, as before.

The sparse set-up of [805](805-walk-steps-without-handlers.md), with three variants at the same time. Cells are the mount's µs for a file.

| | Write | Read |
| --- | --- | --- |
| Before, with an idle CPU | 1,756, 1,604, 1,673 | 1,707, 1,565, 1,801 |
| After, with an idle CPU | 1,126, 1,035, 1,177 | 1,048, 969, 1,093 |
| Without an idle CPU | 1,002, 1,081, 1,215 | 970, 972, 1,033 |

The elapsed times were equal. The idle CPU was an entry in a substituted `/proc/loadavg`, so it was there all the time. A real host polls less, because the polling threads count as load. It was not measured on one.

**The cost** is that a thread's first four deep calls after a pause are not polled for, where the first one was.
