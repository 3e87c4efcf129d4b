# Two changes timed out in a simulation without faults

**Open, not diagnosed.** Found by seed 20041456, the only failure in 2,500 seeds on c2b9f92. It also fails on 95c6c43.

- **Symptom.** One shard, two clients. At 1.949 s a `CommitWriteRequest` of one client starts, and the shard recalls a lease and a
  content lease. At 2.062 s the other client starts an exclusive create. Both reach the scenario's timeout of 2 s, and the commit
  reports that its writes were not saved. No change completes in between; changes complete again right after the timeouts.
- **Known.** The log has no election and no expired lease in that interval, and no simulated disk operation takes over 20 ms.
- **Lead, not tested.** The requests may wait for each other through a recall, in a cycle that the timeouts break.
- **Test.** Only the seed, which later changes can shift.
