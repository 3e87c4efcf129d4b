# The simulation missed the planted bug `content-leases-lost-in-failover`

Found by a run of the planted-bug tests after an unrelated change.

- **Symptom.** None of the test's 3,000 seeds detected the bug, so the test would fail.
- **Cause.** Few random scenarios save a cached file while a lease of the previous leader is valid. Why the rate fell from [about 1 of 200](../273-content-leases.md) was not investigated.
- **Fix.** The test passes `--page-cache-only`: that workload alone, for 60 s, on one shard with three replicas and leases of 1 s. The checker is unchanged.
- **Test.** With the planted bug, 13 of 200 seeds report a stale page. Without it, the same 200 pass.
- **Failed attempt.** The same workload and leases with otherwise random scenarios: 1 of 300.
