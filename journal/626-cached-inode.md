# One record of the kernel's state of a file

**Problem.** `PageCache`, `InodeRefresher` and `ForcedSizeTracker` kept a file's state in ten tables. Five emptied themselves at 8,192
entries, open files included. The rules for the known size were spread over several functions.

**Decision.** One `CachedInode` for each file, in one table. The state of the size and that of a forced reply change only through
the transition table in `cached_inode.cc`. The three classes keep their interfaces and protocols.

- The table never evicts a file that is open or has a running request. Files with a pending forced reply or a resize have their own bound, because
  a `find` would otherwise evict them sooner than before. This is the only change of behaviour.
- `CachedPages` stays a separate object behind a `shared_ptr`: tasks from before a file's last close must not see its next open.
  Its flags are not in the transition table.

**Result.** 492 of the seeds 1 to 500 of `scripts/simulate --mounts` were compared before and after, and all had the same trace hash. The
others were in batches that stopped at an unrelated failure. The model has no dirty pages or splices, so only the mount tests cover those.

**Wrong guess.** The merge was meant to remove code, and added about 185 lines. The tables were one line each, and nearly all of the code is
protocol with the kernel, which has no duplicate. The transition table, the eviction and two more headers are new.
