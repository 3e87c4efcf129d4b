# A pause deletes an unfinished upload

Found by a model-run check of the released programs. It is open: the one attempt was undone.

**Symptom.** A client is silent for 45 s during a large put or a transaction, which then fails.

**Cause.** The expiry of a session keeps its unlinked files for 24 h, but not those that never had a name.

**Test.** `known_issue_paused_upload`.

**Attempt (e3530cdd, a5e3c673).** The expiry kept both. A paused client looks like a killed one, whose retry needs the quota and the space of its first attempt. So the upload's bytes left the quotas at the expiry,
and were checked again when it got its name. A survey for full targets listed such uploads before the trash.

**Why it was undone.** Kills are far more common than such pauses, and each killed upload then had these effects for 24 h:

- It showed as used space, so `test_space_returns_after_churn_with_crashes` failed.
- `fallocate` gave ENOSPC for space that a write would free. Adding the uploads to a survey's `stored_bytes` is no fix, because the trash limit uses that sum.
- With too few servers up, it failed `resync wait` and `repair wait`, whose counters do not distinguish such files.
- After a rollback, 0.5.0 kept it without ever freeing it for a write.

`test_killed_upload.py` has the second and third effect as regression tests.

**Rejected.** A longer timeout: it only moves the limit, and blocks a killed job's quota for that long.
