# The check of a path walk took two steps for one

**Problem.** 2 of 6,000 seeds of `scripts/simulate --mounts` reported `stale path`. In seed 9101370 a user's walk of `c/c` began at 0.76 s.
Root set the mode of `c` to 0 at 0.82 s, and renamed `c/c` away at 0.88 s. The walk then gave ENOENT. No single state had both a searchable `c` and no `c/c`.

**Which side was wrong.** The check. Linux checks the search permission and then looks the name up, with no lock across both, so a local file system can give
this result too. The walk overlapped the `chmod`, and each step saw a state from during the call. docs/consistency.md now states that.

| Option | Result |
| --- | --- |
| Take the permission and the entry from any two states | Rejected: it accepts an old entry of a closed directory that was opened later |
| Take the permission from the entry's state or an earlier one | Chosen. Both seeds pass |
