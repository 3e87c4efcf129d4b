# A drained disk was never reported as failed

**Found by:** a model that did not write the code, by following the runbook.

**Cause:** the list of failed disks skipped drained targets instead of removed ones. The fix has no cost.

**Test:** `test_drained_disk_is_reported_until_it_is_removed`.

The runbook's disk replacement also failed on a server with two disks, and did not say that a restart reopens a detached disk. Its test now has two disks for each server.
