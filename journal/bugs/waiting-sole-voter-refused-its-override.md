# A waiting sole voter refused the override that its log advised

- **Found by** a model-run test of [journal 816](../816-progress-on-the-targets.md), before any release had it.
- **Symptom.** The only surviving disk was from before the growth. Its log advised `ridge metadata override --sole-voter`, which failed with "no such replica without a leader". So the cluster could not start from that disk.
- **Cause.** The check of the targets runs after the election, and the command skipped each group with an elected leader.
- **Fix.** `--sole-voter` also applies to the named node's groups in which it is the sole voter and does not serve.
- **Test.** `test_disk_from_before_the_growth_serves_after_an_override`.
- **Cost.** None.
