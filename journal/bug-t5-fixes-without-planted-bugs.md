# T5: the generated simulation did not cover most recent fixes

Found by a review of the tests. These fixes since bf94b79 prevent a loss or a wrong answer, and had only tests of single cases.

| Fix | Planted bug | Seeds of 200 that detect it |
| --- | --- | --- |
| [A put overwrote a renamed file](bug-put-overwrites-renamed-file.md) | `put-ignores-rename` | 35 |
| [`policy set` undid a change](bug-policy-set-undoes-concurrent-change.md) | `policy-change-not-merged` | 80 |
| [Removals dropped retained contents](bug-convert-drops-retained-contents.md) | `removal-drops-retained-contents` | 50 |
| [The diff omitted undone changes](bug-diff-omits-undone-changes.md) | `diff-ignores-older-restore` | 15 |
| [The diff omitted an undone removal](bug-diff-omits-an-undone-removal.md) | `diff-counts-undone-removal` | 14 |
| [A rollback of the change log](bug-m7-change-log-rollback.md) | `restore-ignores-log-positions` | 5 |
| The retention of a newer backup's blobs, which is older | `restore-collects-newer-blobs` | 16 |

These still have only tests of single cases:

| Fix | What the generated runs lack |
| --- | --- |
| [Restored deletions](bug-restored-deletions-lose-newer-backup.md), [reused node ids](bug-override-reuses-node-id.md), [a stopped change log](bug-override-stops-change-log.md) | Overrides |
| [Two old metadata disks](bug-two-old-metadata-disks.md) | Damage to two metadata nodes at once |
| [A failed close](bug-failed-close-keeps-snapshot.md), [a failed conversion](bug-failed-conversion.md), [a late mark](bug-m8-mark-appends-byte.md) | Checkers of the retained generation, the rollback and the marked range |
| [Deleted segments](bug-deleted-segments-count-as-copies.md), [swapped disks](bug-swapped-disks-are-erased.md) | Other programs in a running target's directory |
| [Forgotten damage](bug-m7-forgotten-damage.md) | A check before the final scrub |
| [Undone revocations](bug-m9-restore-undoes-revocations.md) | Revocations |
