# Resync never ended on a saturated link

Found by a model that did not write the code.

**Symptom.** A chunk whose copy needs 100 s was still unprotected after 1,000 s, in simulation.

**Cause.** Each attempt had 60 s, and its late result was discarded.

**Fix.** After a timeout, the tasks of that worker get twice the time, up to an hour. That ends after an hour without a timeout.
A quick task does not end it, or small chunks would starve a large one. A silent worker is detected as before.

Reports of progress would avoid the lost attempts, but need a path from a handler to its connection's Pong. No timeout at all would leave a task at a slow worker when another has the bytes.

**Test.** `Overload.ResyncWaitsForTheLinksOfItsServers`.

**Cost.** The first attempts are still lost, and a new leader starts at 60 s. A worker that has timed out holds its later tasks longer.
