# A fold removed the redundancy of protected bytes

Found by a model-run test.

**Symptom.** Small saves went to a protected file while resync was paused or a server was down. One more loss then destroyed
bytes that had been protected and were never rewritten.

**Cause.** A chunk with many layers was folded as "urgent": into the primary mirror alone, and without parity. That dropped the
parity of the old layers, and made a stale mirror useless as a source for them.

**Fix.** A merge that adds no redundancy keeps the layers that have some (`count_protected_layers()`). `fold_chunk()` tries a full
fold, then that merge, then a fold onto the domains that are up, which keeps the parity and as many copies as are available. The
committing transaction refuses a layer without parity for one that has it, however many layers there are. The bound on patches counts
from what the last fold could not remove.

**Second cause.** New layers are placed as if every planned merge succeeded. With three mirrors on two servers the primary's fold was
discarded, and the rewritten second mirror could land beside the primary's old layers: 4 of 24 seeds. The worker now discards such a result too.

**Test.** `Redundancy.MergesDuringAPause*`, `Redundancy.Saves*` and `RedundancySeeds.*`.

**Cost.** Two fields in `ResyncPlan`. A chunk keeps more layers during a pause or an outage. Not measured.

**Failed attempt.** The degraded fold first counted only its own results as copies. With one of three mirrors already folded, it discarded
every result, and saves failed at four times the bound.
