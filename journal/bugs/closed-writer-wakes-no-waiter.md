# A save waited 2 s for a range lease that had ended

Found by simulation seed 9405334 of a85a08a3 (`error without a fault`), the only such seed of the first 11,000. The code of 0.5.0 has the same removal.

**Symptom.** Without a fault, a commit got no reply within the client's timeout of 2 s. No answer was wrong.

**Cause.** The commit recalled the range lease of a session that had closed the file without a release. 0.3 ms later, the shard's periodic maintenance removed that closed writer and its recall,
and woke no waiter. The holder's answer then found no recall, and woke none either. The commit waited until `kMaxIntentLockWait`.

**Fix.** The maintenance wakes the waiting requests if a holder of range leases has an unanswered recall.

**Test.** `simulation_workload_closed-writer`, and the planted bug `closed-writer-wakes-no-waiter`, which is the earlier code and fails 20 of 20 seeds.

**Cost.** While such a recall is unanswered, each waiting request of the shard runs once more in 2 s.
