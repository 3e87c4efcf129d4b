# The io_uring writes of a killed lock holder followed its unlock

Found by a model-run check of the released programs.

**Symptom.** They overwrote what the next holder had saved.

**Cause.** Linux interrupts no asynchronous request, so these writes did not count as abandoned, and it ends the process without waiting for them.

**Fix.** A write and a FLUSH both name the descriptor table of their process. After the FLUSH of an exit, each unlock waits for the earlier writes of that table.

**Test.** `test_asynchronous_writes_of_a_killed_holder_precede_its_unlock`.

**Cost.** A close during a write of the same process reads the thread's status in /proc.
