# `convert --pool` left a file with two mirrors with one copy

Found by a model-run check, on real processes.

- **Symptom.** After a killed conversion, the owner kept one mirror in each pool. The next `convert --pool`, or a lifecycle rule, deleted one and added none.
- **Cause.** Nothing cleared `Mirror::replacement_id`, so the second mirror still counted as the replacement of the first.
- **Fix.** A removal by hand, a change of `nosync` and a conversion that keeps both kinds end the earlier conversion. The ids that 0.5.0 stored are ignored. [720](../720-unfinished-conversions.md) has the options.
- **Cost.** A repetition without `-N` of a conversion that 0.5.0 began keeps the old and the new number of mirrors together.
- **What stays.** A command of release 0.5.0 that keeps both kinds does not end the earlier conversion.
- **Tests.** `test_mirrors_kept_after_a_killed_conversion_both_move`, `test_replacement_of_an_ended_conversion_counts_as_a_mirror`, and the planted bug `replacement-outlives-conversion`.
