# A removed damaged inode kept part of its quota

Found by model-run mutations of stored records.

- **Symptom.** After `ridge rm` of a file whose parity geometry was damaged, the parity's bytes stayed in the usage counters. Each `fsck` reported the difference.
- **Cause.** The removal cannot know what a damaged field was charged, and `fsck` compared only one sum of all counters.
- **Fix.** `fsck` [finds the wrong counters and corrects them](../926-correcting-usage-counters.md).
- **Test.** `MutatedRecord.CheckReleasesTheQuotaOfARemovedDamagedInode`, with concurrent writers.
- **Cost.** A second scan of a shard's inodes, only if its counters are wrong.
