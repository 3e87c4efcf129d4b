# A capped job stalled until its whole debt was paid

**Found by:** an earlier review ([870](../870-open-overload-issues.md)).

**Symptom:** after requests worth 600 s had passed during stalled invalidations, the job's next request waited for 600 s.

**Cause:** a request waits for all earlier charges of its owner on that mount.

**Fix:** a request that passes unpaid moves all but a second's worth of the debt to a second counter. That counter gets every second batch of tokens, and all of them while nobody waits. Nothing is forgiven.

| Option | Verdict |
| --- | --- |
| Bound the debt | Rejected in 870: it forgives the requests that pass |
| Defer each debt above a bound | Rejected by reasoning: 64 threads with large requests would exceed the cap for ever |
| Defer only when a request passes unpaid | Chosen |

**Test:** `Latency.CappedJobPaysItsDebtAtHalfOfItsRate` checks the rate before and after the debt is paid. It replaces `known_issue_unbounded_debt`, which a forgiving bound would have passed.

**Cost:** a job whose unpaid requests exceed half of its cap for ever gets up to half of a cap more than before. The second's worth is for each mount, so the wait grows with the number of mounts in debt.
