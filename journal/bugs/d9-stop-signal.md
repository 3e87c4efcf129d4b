# SIGSTOP gave EINTR

Found by a model that did not write the code.

**Symptom.** A `stat` that waited for a paused node failed with EINTR 10 s after Ctrl-Z and `fg`.

**Cause.** The kernel sends INTERRUPT for any signal, and the mount assumed a handler.

**Fix.** EINTR needs a pending signal that the process catches. All signals that dump core now count as fatal. For a caller outside its
PID namespace the mount sees no signals, and still ends the wait after 10 s, so that the caller stays killable.

**Test.** `test_stop_signal_does_not_end_a_wait`.

**Cost.** None known.
