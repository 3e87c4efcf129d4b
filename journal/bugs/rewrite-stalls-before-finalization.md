# Rewrites near a quota stalled until the finalization

A model that did not write the code found it in a rolling upgrade of a real 0.5.0 cluster. It was a regression of [the charge for open unlinked files](open-unlinked-files-bypass-quota.md).

**Symptom.** Under a quota of 5 MiB, a loop wrote, closed and removed a file of 4 MiB. A round took 0.1 s with 0.5.0 and after `upgrade finalize`.
In between, it took 3 to 6 s on the mounts of both releases.

**Cause.** Shards charged a removed file until its close was reported, at any format version. They ask for a prompt report only from version 6 on, so each write waited for a keep-alive.

**Fix.** Before version 6, neither a removal nor a later open charges the file, as in 0.5.0.

**Test.** `test_quotas_count_open_unlinked_files_only_after_the_finalization`.

**Cost.** Open unlinked files bypass quotas until the finalization.
