# A second restart disabled the recovery by witnesses

- **Found by** a model-run check of 0.5.0.
- **Symptom.** With one of six nodes dead, a second power cut within 30 s left shards without a leader for good.
- **Cause.** Once one group had recovered, its thread rewrote `disk-sequence` without the logs that still waited.
- **Fix.** Logs stay in the record if the witnesses have judged the disk current.
- **Tests.** `test_witnesses_confirm_logs_after_a_second_power_cut`.
- **Cost.** None known.
