# A command without a key timed out on a saturated link

Found by a model that did not write the code.

**Symptom.** `ridge ls` through a mount's channel failed after `request_timeout`, while the reply was arriving. With a key it succeeded.

**Cause.** The mount let progress extend only the timeouts of blob transfers.

**Fix.** Progress extends each call that the mount forwards. The command enforces the fixed timeout of a long poll or a probe itself. So no field is new, and an older mount or command behaves as before.

**Test.** `test_command_without_key_waits_for_a_slow_reply`.

**Cost.** On a saturated link, a probe can end 5 s later. A metadata call waits for a stopped mount process, as a blob transfer did.
