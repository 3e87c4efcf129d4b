# A transaction committed with a preparation that an override had discarded

## Problem

Found by reading. The inode's shard prepares a link or rename, and an override discards that. All shards scan their entries. The
coordinator still has the preparation's token, and commits after the scan. The new entry is then never recorded by its inode, which is
deleted with its last recorded name.

`Transactions.PreparationThatAnOverrideHasDiscardedIsNotCommitted` delays the decision by a lock on an ancestor.

## Fix

A coordinator that learns of an override starts its undecided attempts again.

That alone leaves a case, by reasoning only: a third shard is notified, finishes its scan and then prepares the entry, and the coordinator
decides before its own notification arrives. So the overridden shard notifies all shards twice. The first round ends those decisions, and
the second starts the scans again, each of which waits for the prepared transactions.

Partitioning already checked for a pending scan before its decision.
