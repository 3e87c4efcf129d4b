# The pauses of a scan hid a slow leader

- **Symptom.** `test_leader_with_slow_reads_hands_over` failed in 3 of 12 runs, four at a time at a load average of about 60.
- **How we knew.** A trace of a failing run showed steps of 7 table reads (2.5 s), each followed by 2 to 3 s without one. No node logged "the store is slow".
- **Cause.** The two fixes of [H8](h8-slow-leader.md) cancelled each other. The stall count rises by one in each blocked tick, and falls by one in each other tick.
  The pause after a slow step is as long as the step, so the count returned to zero unless one step alone took 12 ticks.
- **Why it became frequent.** The test delays every `pread64`. Since [510](../510-batching-on-busy-hosts.md) that includes the event loop's read of `/proc/loadavg`,
  so a tick took 350 ms, and a step of 2.5 s had 7 ticks. With a real disk, the same happens to steps of under 1.2 s.
- **Fix.** The count does not fall during that pause. The test is unchanged, and passed in 16 of 16 runs at the same load.
- **Rejected, by reasoning.** A slower decay in all ticks, because short write stalls in a burst would then move leaderships.
  Counting time instead of ticks, because a starved process would blame its disk. Delaying only the table reads in the test, because that would hide the cause.
- **Wrong guess.** That the new failure scan ([486](../486-scan-for-failures.md)) read too little to be slow.
- **The sibling test** failed the fixed `storage-0`, which may have no blob and then causes no scan. It now fails the server with the most blobs.
