# Files that were moved below a rule never expired

Found by a model-run check, on real processes.

- **Symptom.** Of 32,000 files whose trees were moved just after a write, 1,000 to 2,000 stayed, and the rule reported nothing.
- **Cause.** The batch delay keeps a visit from using paths that were cached before the change. The walk of a moved tree found the group queued already, so its change had no such delay.
- **Fix.** The index keeps the time of each queued group's last change, and the visit discards an older cache.
- **Cost.** A group that is written continually makes its visit read the ancestors again. Not measured.
- **Test.** `test_rule_finds_trees_that_are_moved_after_a_write`. Its first version passed without the fix, because no earlier visit had cached the paths.
