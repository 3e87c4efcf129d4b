# Space reservations did not count index entries

Found by reading the code of the index limit.

- **Symptom.** While resync was paused, writes and `mirror extend` of tiny files were accepted for a pool of disks whose indexes could not hold their copies.
- **Cause.** A pending blob counted as its bytes and 64 more.
- **Fix.** Each target reports the size at which blobs that fill its capacity take eight times its index limit. A pending blob counts as at least the highest such size of its pool:
  in the shards' reservations, in a writer's deferral, and in the admission of new mirrors. With the blobs of clients that is nine times the limit, and resync may use ten.
- **Rejected.** A second count beside the bytes would be exact, but would repeat the chunk flags, the totals, the reports and the root group's calculation.
- **Cost.** A pending tiny blob keeps 28 kB of a default disk from clients until its resync.
- **Tests.** `Pools.IndexEntriesAreReservedForWrites` and `Pools.IndexEntriesAreReservedForNewMirrors`.
