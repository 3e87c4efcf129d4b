# A terminated process stayed in its exit for 60 s

A lead from a model that did not write the code.

**Symptom.** In an outage, a process with buffered writes, mapped stores or a lock did not end after SIGTERM. It did after SIGKILL.

**Cause.** The exit flushes each descriptor. The mount recognized a fatal signal by the SIGKILL that the kernel adds, which is no longer pending by then.

**Fix.** Any pending signal whose action ends the process ends the wait after 3 s, for each such file. The save continues.

**Test.** `test_terminated_writer_exits_while_the_cluster_is_paused`.

**Cost.** If that save takes over 3 s, other clients see it only after the process has ended.
