# Two mirrors on one host counted as protected

Found by a model-run check, on real processes.

- **Symptom.** `resync wait`, `wait-to-stop`, `status`, `du` and `fsck` reported no problem, and files became unreadable without one host.
- **Cause.** Resync folded a conversion's new mirror without the one that was to leave. The placement rule compared only layers of one generation, so it accepted any host for the folded layer.
- **Fix.** `has_overlapping_copies` compares the sources of each byte if the copies' layers differ. Such a chunk needs resync, which folds all of its copies, and `fsck` checks that. See [720](../720-unfinished-conversions.md).
- **Cost.** If pools share hosts, the conversion of a file with one mirror and several layers may fold the old mirror too, which needs space in the old pool. `upgrade finalize` starts one scan of all chunks. Neither was measured.
- **What stays.** The files that 0.5.0 left in this state are found only by that scan, or by `fsck` and `layout`.
- **Tests.** `test_mirrors_on_one_host_are_separated`, and the planted bug `placement-compares-one-generation`.
