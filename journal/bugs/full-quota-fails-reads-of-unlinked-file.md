# A full quota made an open unlinked file unreadable

Found by a model-run check of an upgrade from a real 0.5.0 cluster. It was a regression of [the check of a reopened file's bytes](reopened-removed-file-bypasses-quota.md).

**Symptom.** A file was mapped and unlinked before `upgrade finalize`, or its mount was paused for 30 s, so quotas did not count it. Another file took the room.
After the next failover, or after the pause, each page fault gave SIGBUS.

**Cause.** A mount renews a content lease by opening the file again, without `access`. That open restores the charge, and the shard refused it with EDQUOT.

**Fix.** An open without `access` restores the charge without a check.

**Test.** `QuotaOrphansAfterFailover.ContentLeaseNeedsNoRoomForTheCharge`, which failed before.

**Cost.** The usage can exceed the quota until the file is closed. A modified client can use that, as it can by letting its session expire.
