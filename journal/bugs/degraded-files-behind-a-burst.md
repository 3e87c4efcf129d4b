# Degraded files waited behind a burst of stale ones

Found in a run with 600 servers, where 200 degraded files waited behind 300,000 stale ones. A model read the first fix, and found that it ordered only files with some redundancy left.

- **Cause.** A file that has lost one of two mirrors joined the end of the exposed files, which are the whole burst.
- **Fix.** It now precedes them. It had been protected, so a second loss would break a promise that the stale files do not have yet.
- **What stays.** The order is in memory, so a failover loses it.
- **Test.** `test_degraded_files_are_repaired_before_a_backlog_of_stale_ones`.
