# SIGKILL does not end a change by a caller outside the mount's PID namespace

Found by a model that did not write the code. Open.

**Symptom.** With the metadata node paused, a process in `ftruncate` ended 59 s after SIGKILL.

**Cause.** The caller's thread id is 0, so the mount cannot read its pending signals.

**Why it stays.** `request_wait_answer` in the kernel's fs/fuse/dev.c sends one INTERRUPT for the first signal of any kind. It names no signal,
and a fatal one sends nothing more. So the mount could only end the wait for every signal. A live program would then get EINTR for a change
that still takes effect, and repeat it: a wrong answer in place of a bounded wait. No change was tried.

**Test.** `test_fatal_signal_ends_a_change_outside_the_pid_namespace`, expected to fail.
