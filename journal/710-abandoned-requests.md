# The handlers of killed callers

**Problem.** Linux keeps a killed caller waiting until its request has a reply, so the mount answers EINTR. The kernel then unlocks the inode and the pages,
and releases the file. The handler used to continue, and each had to check for that by hand. A model-run check found four that did not:
[page reads](bugs/killed-page-read.md), [writes to a released file](bugs/handler-uses-released-file.md), [truncations](bugs/killed-truncation-keeps-pages.md)
and [asynchronous writes](bugs/asynchronous-writes-follow-unlock.md).

**Decision.** `Request::run_handler` owns the rule.

| Handler | When its caller stops waiting |
| --- | --- |
| Not started yet, or changes nothing | Its task is destroyed before the reply. So it never runs without the kernel's locks |
| Any other | It runs on. The file's release, the mount's unlocks, and the file's next change wait for it |
| One that changes a file | After it, the mount drops the pages and refreshes the size, as for another client's change |

A truncation [waits for that drop for at most 3 s](bugs/truncation-after-killed-change.md).
FLUSH, RELEASE and write-backs always run, because they end what an earlier request has begun.

**Rejected.**

- Cancelling changes too. A request that a shard has received can still commit, and the mount must know when that is decided.
- Keeping a killed caller waiting for its change. It could not be killed during an outage.
- Null checks for the released state. They end the crashes, but a late page read still replaces a newer page's snapshot.
- Letting each unlock wait for all running writes. One user's capped write would delay the unlocks of all users. Only the writes of a process that exits count, and [they pass their cap](bugs/capped-write-delays-unlocks.md).

**Cost.** Each request has three more coroutine frames, and each write an entry in a tree. Neither was measured. A handler that changes nothing must be safe to cancel:
`handle_open` and `reply_with_directory` needed a cleanup each.
