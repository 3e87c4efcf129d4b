# I5: a backup of 0.1.0 lost files of 64 or more chunks

Found by a model that did not write the code.

**Cause.** 0.1.0 logged no layouts. A later change with only some of a file's chunks did not follow the backup's layout, and was skipped.

**Fix.** The replay takes the copies of such a change chunk by chunk, and derives the counters again. The first change of a file that may be in such a backup
has all chunks, up to 4,095 or 2 MiB.

The first fix kept the backup's mirrors for a larger file, which was lost once all of them had been replaced. `LayoutEditor::merge_layout` now adds the
change's mirrors as stale ones, fills them from the logged chunks, and drops the deleted ones when another is in sync.

**Tests.** `RepeatedRestore.LargeFileSurvivesAGapInItsLayoutChanges` and `HugeFileSurvivesAConversionAfterAGapInItsLayoutChanges`.

**Cost.** Up to 2 MiB of log for such a file, once. Speed was not measured.
