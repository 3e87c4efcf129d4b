# The short black-box run left its coverage to chance

- **Found by** a run of CI. The history had no violation, but only one of the two mounts had moved a directory, and `test_history_has_every_fault_and_no_violation` requires both.
- **Cause.** The test. Its clients stopped with the last fault, after about 20 s. A mount's namespace thread can spend most of that time paused, killed,
  or waiting for the session of a killed client to expire. That run had 4 moves in all.
- **Fix.** After the last fault of a node, the clients and their faults continue until two mounts have each moved a directory and incremented a counter, for at most 300 s.
  The assertions, seeds and faults are unchanged.
- **Test.** With a mean of 12 s instead of 30 ms between the namespace steps, the test failed 2 times of 2 before, and passed 2 times of 2 afterwards.
