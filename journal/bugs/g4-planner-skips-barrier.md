# A refused rename revealed a name before its lease was recalled

**Found by:** A model that did not write the code.

**Symptom:** A leased lookup gave ENOENT after another client had got EEXIST.

**Cause:** The planner reads outside a request, so its reads added no barrier to the reply.

**Fix:** The plan lists the inodes that it read, and the deciding transaction waits for their barriers.

**Tests:** `RefusedRenameWaitsForTheRecallOfItsDestination` in `tests/unit/namespace/transaction_test.cc`.

**Cost:** Such an error waits for the recall. Not measured.
