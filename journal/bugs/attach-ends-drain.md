# `disk attach` silently ended a drain

Found by a model that did not write the code.

- **Cause.** The command always enabled the target, to undo a `disk detach`.
- **Fix.** It does not enable a target that is draining and has not failed.
- **Test.** `test_attaching_a_running_target_keeps_its_drain`.
- **Cost.** None.
