# A handled signal failed a page fault

A model found it by reading the code.

**Symptom.** A `write` from a mapping waited for a paused storage server. After a SIGINT that the program handled, the call failed.

**Cause.** The mount answered the page read with EINTR, which the kernel treats as an I/O error.

**Wrong guess.** The lead predicted SIGBUS. A load in user mode survived one signal on Linux 7.3, so the first test passed without the fix.

**Fix.** Only a signal that ends the process ends a page read, unless the mount sees that the call is a splice.

**Test.** `test_handled_signal_does_not_fail_a_page_fault`.

**Cost.** The mount cannot see the signals of a caller outside its PID namespace. In an outage, SIGKILL ends its page fault only at the read's timeout, instead of after 10 s.
