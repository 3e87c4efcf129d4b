# I4: damaged pages of the change log were not copied again

Found by a model that did not write the code. Pages rotted on one server after another, every wait exited with 0, and a restore lost unchanged files.

**Cause.** Copies were counted only after a drain or failure, and once a day. The first page that failed ended the pass.

**Fix.** They are also counted in each new term, and whenever a target's reconcile sequence changes. `repair wait` waits for the latter, unless the targets are full.

**Test.** `RepeatedRestore.RepairWaitCoversPagesThatAnOldDiskLacks`.

**Cost.** Each shard lists its pages after each restart of a storage server. One stored field. Speed was not measured.
