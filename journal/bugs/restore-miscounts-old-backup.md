# A restore of a backup of 0.1.0 or 0.2.0 left the quota usage too low

Found by a model that did not write the code.

- **Symptom.** `quota get` counted 39,488 of 40,000 files, and `fsck` reported the counters.
- **Cause.** Such a backup has no counters, and the count of its inodes starts during the replay. Its position was written at once, and its counters with each log entry.
  The replay's service was destroyed without writing the last ones.
- **Fix.** It flushes its deferred writes first.
- **Test.** `UncountedUsage.CountThatOutlastsTheReplayIsExact`, which fails without it.
- **Cost.** None.
