# Concurrent changes of a partitioned directory timed out

**Found by** a model-run tester, on 0.5.0. 400 processes ran `ridge policy set` on one directory with 64 partitions, and some failed after 60 s.

**Cause.** Each attempt locked the directory on 63 shards at once, and started again if one was locked. Concurrent attempts won different shards.

**Fix.** All such changes, also of the trash retention, are coordinated by the directory's shard. They now queue there for each directory.
A change that leaves the shared attributes as they are prepares no other shard, and its deciding transaction checks that again.

The first version of the queue kept the partitions locked without a gap. Beside 8 loops of `chmod`, a rename in the directory then timed out, because
a preparation never waits. Now the queue pauses after 8 attempts, for a third of their time.

**Tests.** `Partitioning.ConcurrentAttributeChangesDoNotAbortEachOther` and `Partitioning.QueuedAttributeChangesDoNotStarveChangesOfEntries`.

**Cost.** Changes that differ, and each assignment of the modification time, still take one two-phase commit each. The pauses add a third to a long queue of them.
