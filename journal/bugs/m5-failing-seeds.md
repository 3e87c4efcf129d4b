# M5: "reserved name taken" in one of 1,000 seeds

Found by long runs of the simulation.

- **Symptom.** Without any fault, another client created a name that a lookup had reserved. On a mount that is ESTALE from `open(O_CREAT)`.
- **Cause.** Both seeds that were read show "directory partitioned" just before the failure. The names moved to other shards, but their reservations stayed in the old leader's memory.
- **Fix.** The transaction that creates the partitions carries the reservations, and their time starts again.
- **Rejected.** Waiting for the reservations to end: their creates wait for the directory's lock, so they would expire instead.
- **Test.** The simulation's create workload. Seeds 203 and 381 failed just before the fix, and passed with it.
- **Cost.** A new field in prepared transactions (format 4).

## A lease was waited out without a fault

Seen in seed 2002004 on 6b000c6 and 1203132 on ff6ab01, which were not run again. With faults turned off, 4 of 5,000 newer seeds gave the same two messages.

- **Cause.** The client stopped polling for recalls while the shard still waited for it. It counted from its request, which can wait for seconds before the grant.
  The simulation's allowance for clock rates also makes the wait for an exclusive lease longer than the lease.
- **Fix.** The client polls for a lease's lifetime from the reply, or for 150 periods if it takes exclusive leases. The four seeds then passed.
- **Failed attempt.** Counting the 150 periods from the exclusive grant. Any later grant extends the shard's wait, and 1 of 3,271 seeds still failed.
- **Test.** `Leases.TheGrantOfADelayedRequestIsRecalledWithoutWaiting`.
- **Cost.** Five more idle polls after such a client's last grant on a shard.
