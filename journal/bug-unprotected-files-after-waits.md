# Files were unprotected after both waits

**Found by:** the black-box test on 8fc8302, with 1,000 processes for 10 minutes. This was the only violation in 616,994 requests.

**Symptom:** `repair wait`, `resync wait`, `mirror verify` and `fsck` succeeded. 11 s after the waits, `status` had 34 unprotected files, none stale or degraded,
and one queued repair that was 300 s old. No server was down.

**Open.** It is not diagnosed, and has no directed test. The separation of colocated mirrors and the counting of unlinked files changed shortly before.
