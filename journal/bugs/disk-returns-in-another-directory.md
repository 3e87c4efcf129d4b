# A disk that returned in another directory was not checked

Found by a model-run check of 0.5.0 on real processes.

- **Symptom.** An emptied disk that returned in another directory of its running server counted as intact.
- **Cause.** The base of `damage_sequence` counted the openings of each directory, so two directories could report the same value.
- **Fix.** The base counts the openings of the process. With the incarnation of the thread it cannot repeat, so it need not be random.
- **Test.** `test_emptied_disk_that_returns_in_another_directory_is_checked`.
- **Cost.** None.
