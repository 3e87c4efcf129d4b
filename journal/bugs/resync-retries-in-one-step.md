# Failed resync attempts ran in one step of the event loop

Found by one of 1,200 seeds of the cluster simulation.

**Symptom.** "unbounded step" while no storage server was up and a strided file had lost blobs.

**Cause.** Without a worker an attempt fails without a suspension. So all attempts for several chunks were planned in one step.

**Fix.** `resync_chunk()` yields after a failed attempt.

**Test.** The simulation's bound on the work of a step. The seed passes now, but the yield also changes its schedule, so that is weak evidence.
There is no dedicated test.

**Cost.** One iteration of the event loop for each failed attempt.
