# A drain never moved the intact parity of a lost stripe

Found by a model-run check, on real processes.

- **Symptom.** `server remove` and the waits ended only by timeout. No report named the file if it was in the trash, or if the stripe was in a stale `nosync` mirror.
- **Cause.** To spare the draining server, a drain recomputed each parity unit from its stripe, and had no other source.
- **Fix.** If the recomputation fails, it copies the unit.
- **Test.** `test_drain_moves_the_parity_of_a_lost_stripe`.
