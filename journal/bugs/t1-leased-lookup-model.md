# T1: a correct leased lookup was reported as stale

Diagnosed by a model that did not write the code.

- **Symptom.** `LeasedLookupsAreCurrentUnderFaults` failed with seed 7 on ff6ab01, and with `RIDGE_SEED=471` on 6b000c6.
- **Cause.** A link's source had lost its last name, and its new name existed. The product answered EEXIST, as Linux does. The model
  allowed only ENOENT, discarded the true order, and then blamed a lookup.
- **Wrong guess.** The Raft fix 6edc598 was reverted because the seed then passed. That only changed the timing.
- **Fix.** The model accepts EEXIST for a link exactly if the new name exists. The product is unchanged, so there is no cost.
