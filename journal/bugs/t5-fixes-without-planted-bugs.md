# T5: the generated simulation did not cover most recent fixes

Found by a review of the tests. These fixes since bf94b79 prevent a loss or a wrong answer, and had only tests of single cases.

| Fix | Planted bug | Seeds of 200 that detect it |
| --- | --- | --- |
| [A put overwrote a renamed file](put-overwrites-renamed-file.md) | `put-ignores-rename` | 35 |
| [`policy set` undid a change](policy-set-undoes-concurrent-change.md) | `policy-change-not-merged` | 80 |
| [Removals dropped retained contents](convert-drops-retained-contents.md) | `removal-drops-retained-contents` | 50 |
| [The diff omitted undone changes](diff-omits-undone-changes.md) | `diff-ignores-older-restore` | 15 |
| [The diff omitted an undone removal](diff-omits-an-undone-removal.md) | `diff-counts-undone-removal` | 14 |
| [A rollback of the change log](m7-change-log-rollback.md) | `restore-ignores-log-positions` | 5 |
| The retention of a newer backup's blobs, which is older | `restore-collects-newer-blobs` | 16 |

These still have only tests of single cases:

| Fix | What the generated runs lack |
| --- | --- |
| [Restored deletions](restored-deletions-lose-newer-backup.md), [reused node ids](override-reuses-node-id.md), [a stopped change log](override-stops-change-log.md) | Overrides |
| [Two old metadata disks](two-old-metadata-disks.md) | Damage to two metadata nodes at once |
| [A failed close](failed-close-keeps-snapshot.md), [a failed conversion](failed-conversion.md), [a late mark](m8-mark-appends-byte.md) | Checkers of the retained generation, the rollback and the marked range |
| [Deleted segments](deleted-segments-count-as-copies.md), [swapped disks](swapped-disks-are-erased.md) | Other programs in a running target's directory |
| [Forgotten damage](m7-forgotten-damage.md) | A check before the final scrub |
| [Undone revocations](m9-restore-undoes-revocations.md) | Revocations |
