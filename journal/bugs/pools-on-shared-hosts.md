# Space, policies and conversions that ignored a pool or a step

Found by model-run checks, on real processes. `test_protection.py` and `test_policy_change.py` have the tests. The costs were not measured.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Accepted writes found no space for their mirror in a second pool | The reservation ignored that the first mirror occupies one of that pool's hosts | It counts those hosts, and so does the admission of `mirror extend` |
| `six_server_loss_probability` was 3.6% where each loss was fatal | Stripes of over 24 units span placement groups | For those the pool counts as one group |
| A conversion over a quota kept a mirror that it had added | EDQUOT caused no rollback | It does |
| A refused conversion changed the mirrors | It deleted parity first, which needs more failure domains | Data mirrors go first, with their parity. The plan checks all removals before its first step, by the shard's own function |
| A running client kept putting into the former pool | Its cached policy was compared without the pools | They are compared, and ENOSPC makes it fetch the policy |
