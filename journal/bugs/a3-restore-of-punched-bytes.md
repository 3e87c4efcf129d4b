# A3: `lost restore` brought back punched bytes

Found by a model that did not write the code.

**Symptom.** A large hole punch, an immediate `O_TRUNC`, a loss and a restore gave a file of two generations.

**Cause.** The snapshot was taken while the punch's sweep was pending, and the sweep then saved the earlier contents as the
snapshot's. The restore also dropped every pending sweep, including one that the snapshot depends on.

**Fix.** Only a change after the snapshot's generation saves copies, and a restore drops only the sweeps after it. A snapshot
that 0.3.0 has already stored wrongly stays wrong until it is released.

**Test.** `Editor.SnapshotIncludesAPendingHolePunch`.

**Cost.** None.
