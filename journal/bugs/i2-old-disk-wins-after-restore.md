# I2: an old disk won after a second restore, and one restored node overwrote two healthy ones

Found by a model that did not write the code.

**Cause.** Each restore added the same constants to term and index. So two restores of one backup had comparable logs, and any
restored log beat every running one.

**Fix.** Only restored replicas vote for a restored log, and their first election moves the term to a new incarnation, taken from the wall
time. A replica with a conflicting history deletes itself. `backup restore` is refused while a group has a leader.

**Rejected.** A position taken from the clock when the command runs: each node would get another one, and a node that was restored late would
roll the others back.

**Limit.** If the clocks are behind the time of an earlier restore, a disk of that restore still has the higher term.

**Tests.** `Incarnations.DiskOfAnEarlierRestoreLoses`, `Incarnations.RestoredMinorityAdoptsTheStateOfTheMajority`.

**Cost.** `backup restore` first asks the configured nodes. Terms are 19-digit numbers after a restore. Speed was not measured.
