# One admission check

**Problem.** Each handler in `src/meta/files` chose its own checks of holds, transfers and quotas, so a new one could omit one.

**Decision.** `check_change(inode, ChangeKind)` decides them, and returns a `ChangePermit`. `FileEdit::finish` asserts that an edit
with a new generation of an existing file had one.

| Kind | Destination of a transfer | Source of a transfer | Write hold | Quota |
| --- | --- | --- | --- | --- |
| Write, truncation, hole | Waits | Runs | Waits | The new size |
| Replacement | Waits | Waits | Waits | The new size, less the quotas that count the staging file |
| Restore | Waits | Runs | Runs | Exempt, as docs/quotas.md states |
| Change of mirrors | Waits | Waits | Runs | The new mirrors |

The review found no handler that omitted a check. A restore ignores write holds, but a hold only lets resync catch up, which it cannot
do on a file with lost bytes. A split still checks the quotas of its new file itself, because they depend on two directories.

| Option | Why not |
| --- | --- |
| Pass the new size to `check_change` | The size after a write is known only once the editor has validated it, and a new file has no mirrors yet. So the permit has the quota check, and `FileEdit` calls it |
| A type that hides the editor's content methods | All background work shares `LayoutEditor`. The assertion covers every method, also a future one |

**Not done.** The cause of a wait is still side state, in `take_wait_request()` and `take_demand()`. Two error codes that never leave the shard can replace both.
That changes `base/result.h`, and on the loaded machine the rebuild reached only 102 objects in 7 minutes.
