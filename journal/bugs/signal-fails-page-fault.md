# A handled signal failed a page fault

A model found it by reading the code.

**Symptom.** A `write` from a mapping waited for a paused storage server. After a SIGINT that the program handled, the call failed.

**Cause.** The mount answered the page read with EINTR, which the kernel treats as an I/O error.

**Wrong guess.** Reading the code predicted SIGBUS. A load in user mode survived one signal on Linux 7.3, so the first test passed without the fix.

**Fix.** Only a signal that ends the process ends a page read, unless the mount sees that the call is a splice.

**Regression.** A model that did not write the fix found that SIGKILL no longer ended a page fault or `sendfile` outside the mount's PID namespace, where the mount
[cannot tell signals apart](sidecar-mount-ignores-fatal-signal.md). The fix is undone for those callers: any signal ends their page read after 10 s.
A load in user mode then runs the handler and faults again; one survived a 65 s outage with ten signals a second.

**Open.** Such a caller's system call fails if its buffer is the mapping, after three page reads and 30 s.

**Rejected.** Letting the third read wait: a process that handles SIGTERM would then ignore a later SIGKILL until the timeout.

**Test.** `test_handled_signal_does_not_fail_a_page_fault` and `test_only_a_fatal_signal_ends_a_page_read_outside_the_pid_namespace`.
`test_handled_signal_fails_no_write_from_a_mapping_outside_the_pid_namespace` is expected to fail.

**Cost.** None known.
