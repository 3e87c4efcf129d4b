# 870. Four issues of overload that stay open

Each got a test that was expected to fail. The [debt](bugs/debt-stalls-capped-job.md) and the [check](bugs/long-steps-of-a-target-check.md) were fixed later.

| Issue | Test | Why it stays |
| --- | --- | --- |
| A capped job's debt has no bound | `known_issue_unbounded_debt` | A bound forgives the requests that pass during a [stalled invalidation](581-rate-limits.md), so a job that keeps causing those would have no cap. Only the requests that block the invalidation should pass |
| Each extending save recalls every mount with the file open | `known_issue_recall_for_each_extension` | A page fault beyond the cached size gives SIGBUS without a request ([636](636-cost-of-many-mounts.md)), and a mount does not see `mmap` |
| The check of a restarted target delays readers | `known_issue_long_check_steps` | One step decoded 268 records of small files. Each step also waits for the target and writes its cursor, so shorter steps lengthen the check unless several share those two |
| A metadata node without CPU time keeps leading | `known_issue_slow_leader` | It must compare itself with its followers, and must not hand over when all are busy. The preferred leader would also take its shards back |

The simulator charges no CPU time. With a metadata disk of 5 ms, a reader's p99 there stayed within 3 times idle during the check, so the cursor's writes are an unlikely cause.
The test therefore counts the records of one step. That those explain the measured factor of nine was not verified.
