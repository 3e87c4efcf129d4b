# `ridge du`, and the memory of commands

## Totals

The usage ledger already had a counter for each tree with a quota. It counted inodes of all types and the growth of unlinked files, so `Usage` got separate
totals of the named regular files, and `InodeTable::store_layout` now updates the charge.

The ledger counts a file at its oldest name. A tree made by `cp -al` would have shown 0 files with a quota and all of them without one. Each further name in
another directory now adds to that directory's `foreign_link_count`, and a tree that has one is measured by the job. The job returns the files with several
names to its coordinator, which keeps a bit for each.

For other directories, the ledger's counters by directory were an option (`quota get` uses them). That reads every directory of the store and has the same
problem with hard links, so the job reads the tree's inodes.

A recount replaced the special scan for overflowed counters: any change of what a charge contains now raises `kCounterVersion`.

On the loaded host of [540](540-tree-jobs.md), in two runs:

| Tree | Time | Metadata CPU for a file |
| --- | --- | --- |
| 300,000 files in 3,000 directories, no quota | 0.37 s; 0.42 s | 4.0; 3.6 µs |
| The same with a quota | 0.04 s; 0.03 s | |
| 600,000 files with a quota | 0.03 s; 0.03 s | |

The cost of the added counters for each write was not measured.

## Memory of commands

The containers of `src/cli`, `src/admin` and `src/backup` were reviewed. `backup diff` already keeps its inodes in a temporary table.

| Command | Before | Now |
| --- | --- | --- |
| `resync wait DIRECTORY` | 8 bytes for each file, and the ids of the whole tree again after a failover | A few bits for each unprotected file, or a walk of at most 262,144 entries |
| `mirror split -r` | A hash set entry for each new file | A few bits |

`mv`, `cp` and `resync wait` still keep something for each operand, `lost list` for each flagged file, `backup diff` 8 bytes for each unreadable file, and the
recursive `mirror` commands a few bits for each file.
