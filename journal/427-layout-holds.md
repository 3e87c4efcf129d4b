# Mirror commands wait for an immediate writer

**Problem.** A write with immediate sync is valid only for the mirrors that it was stored for. Beside repeated conversions, a put of 128 MiB met another layout
in each of its 8 attempts, and failed. A model that did not write the code found it.

| Option | Result |
| --- | --- |
| Do not count a conflict after which the mirrors differ | Needed, but not enough: an upload that is slower than a conversion ends only by chance |
| Accept the write, and let resync fill the new mirror | Not built. It breaks the promise that no change makes a mirror stale |
| After a conflict, let mirror commands on that file wait for the session's next commit | Chosen, with the first: `LayoutHolds`. Appends reserve the end of a file in the same way |

A hold lasts at most 2 s plus 0.2 s for each MiB, up to 60 s, so a dead writer delays a command only that long. A put through a staging file gets one too.
A longer upload at first repeated for as long as the conversions did. A put now fails after 16 such uploads.

**Tests.** `ImmediateSync.SlowPutEndsBesideEndlessConversions`, `test_immediate_copy_ends_beside_conversions`.
