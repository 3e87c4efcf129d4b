# A killed removal of a deep tree stalled other removals

Found by a model-run test of [the bound on the memory of paths](deep-tree-took-gigabytes.md), before its release.

**Symptom.** `rm -r` of 1,500 directories below a chain of 200 with long names took 31 s instead of 0.8 s, after the removal of a similar tree had been killed.

**Cause.** The jobs of a coordinator share the budget for long paths. A step held its part while it waited 5 s for its command, and was repeated at once until the job was suspended after 30 s.

**Fix.** After one such timeout, the job's steps with long paths wait for the command without the budget.

**Cost.** None. The steps that are in progress when a command stops still hold the budget for 5 s.

**Test.** `TreeJobs.PausedRequesterDoesNotBlockAnotherDeepRemoval`.
