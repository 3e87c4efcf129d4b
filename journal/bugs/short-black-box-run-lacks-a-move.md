# The short black-box run could end before both mounts had moved a directory

- **Found by** CI, once, on an overloaded host. The history had no violation.
- **Symptom.** `test_history_has_every_fault_and_no_violation` requires a directory move and a locked increment of each mount. The run had four moves, all of one mount.
- **Cause.** The run ended after one round of each fault, whatever the randomly paused and killed clients had done by then.
- **Fix.** The faults continue, for up to 40 more rounds, until two mounts have made both kinds of change. The assertion is unchanged.
- **Test.** That test.
