# Waiting for a directory by its unprotected files

## Problem

`resync wait DIRECTORY` sent a request for each file, also if all were protected, and each request looped over all targets twice.

## Options

| Option | Why not, or why |
| --- | --- |
| The ledger's count of unprotected files | It never reaches zero while writers continue, needs a quota, and ignores servers that are down |
| An index of all unprotected files by inode id | Two more writes for each file of a burst |
| Scan the resync queue | Chosen. A file that changes its section gets a later position, so a scan of all sections in the order of positions misses none |
| Only that scan | A wait for ten files would read every other user's backlog, and each rank of a job may wait for its own directory |
| First walk as many entries as the scan would read | Chosen. It keeps the move log, but only to decide whether the walk is valid |

Files without redundancy are in no queue. The ledger marks them, with the lost and flagged ones. Files move between the indexes during a scan, which fixes
the order of its phases (`unprotected_file_scanner.cc`). A single reading of a file's ancestors can show it outside a tree that it never left, so "outside" needs
two equal readings.

A line for each protected file would cost every file again, so a directory now has one result.

## Measurements

All files protected, on the loaded host of [540](540-tree-jobs.md). Two runs before, one after.

| Tree | Version | Time | CPU for a file: metadata; command | Command's memory |
| --- | --- | --- | --- | --- |
| 300,000 files in 3,000 directories | Before | 3.2 s; 4.4 s | 12 to 13; 8 to 9 µs | 69 to 75 MB |
| | After | 0.07 s | Under 0.1 µs | 30 MB |
| 600,000 files in 4 directories | Before | 9.2 s; 10.1 s | 14 to 16; 11 µs | 92 to 95 MB |
| | After | 0.08 s | Under 0.1 µs | 30 MB |

A wait during a large backlog, and one with 7,200 targets, were not measured.

At first only 4 of 150 simulated seeds reached the walk, because their trees had more entries than their clusters had unprotected files. With a tree of two
entries 89 of 300 do, and seed 3 finds the planted bug that trusts a walk beside renames.
