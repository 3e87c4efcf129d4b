# `fsck` corrects the usage counters

**Problem.** The [removal of a damaged inode](850-removal-of-damaged-inodes.md) subtracts only the charge of its valid fields. The rest counted against quotas for good, and each `fsck` reported it.

| Option | Verdict |
| --- | --- |
| Erase the counters and count again, as after an upgrade | Rejected by reading. Reservations that were granted earlier in the term would be compared with partial counters, so writers could pass their quotas |
| Keep the error of every counter during the audit | Rejected. That needs an entry for each directory of the shard |
| **Keep 4,096 sums, and audit the counters of the wrong ones again** | Chosen |

The audit already follows concurrent changes, and a change of an inode leaves the error of each counter as it is. So the corrections are added afterwards, and no request waits.
One check corrects at most 64 of the sums, which bounds its memory to about a 64th of the counters.

Nothing is corrected while the shard has an inode that does not load. The audit omits that inode, so its removal would subtract its charge a second time.
