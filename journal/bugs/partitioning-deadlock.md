# Partitioning and a rename waited for each other

Seed 261 of the cluster simulation had a rename time out without a fault. The partitioner had locked a directory, and waited
for the lock of one of its entries. That belonged to a prepared cross-shard rename, whose coordinator was waiting to learn the quotas
above the directory, most likely from a read of it. The partitioner's timeout of 5 s ended the cycle.

The partitioner now waits for the entries first, and refuses new entry locks meanwhile, as a waiting listing does. The seed then has the
same history up to that moment, and the directory is partitioned 0.07 s later. There is no directed test.
