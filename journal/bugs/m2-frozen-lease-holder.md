# M2: leases returned old data after a client was frozen

Known from the design ([171](../171-leases.md)).

**Symptom.** A client whose clocks stop, as in a frozen virtual machine, answers reads from its leases for up to 400 ms after it resumes, although
other clients have saved changes meanwhile. The simulation shows it. No real virtual machine was frozen.

**Cause.** The shard waits 500 ms for a silent holder. Only the holder's own clocks tell it that this time has passed.

**Fix.** Leases are off by default in the mount and in the C and Python libraries. `-o leases`, `enables_leases` and `use_leases=True` turn them on.

**Rejected.**

- A repair of the leases. A frozen client and one that was never frozen have the same memory and clocks, so a read without a message cannot tell them apart.
- Waiting for the holder without a limit. One dead client would stop all writers.
- Turning leases off only under a hypervisor. That leaves the assumption about clock rates in the default, and gives hosts different defaults.

**No repair is possible.** Suppose that a holder H answers some read without waiting for a message, and that a change finishes although H is dead. In run 1, H reads
at local time t, and nothing has changed. In run 2, H is frozen with its clocks just before that read. The shard cannot tell it from a dead holder, so a change finishes.
H resumes, and messages to it are delayed. Its memory, clocks and input are those of run 1, so it gives the same answer, which is now old. A faster clock on the
shard gives the same pair of runs. So one must give up local reads, which is the default, or progress beside a dead client, or assume a bound on the clocks.
A hypervisor's signal of a freeze is such a clock, and the client already checks the wall clock for that reason.

**Open.** A client that turns leases on is as before: `known_issue_frozen_lease_holder`. Content leases are always on, so mapped pages and
the kernel's size can be old just after a freeze, as they are while a mount is paused.

**Test.** `test_default_client_answers_no_read_without_the_metadata_service`. The lease tests, the black-box clients and one of the two shared
mounts now turn leases on. The first version of the expected failure passed, because a simulated drift does not slow the wall clock.

**Cost.** Each lookup, `open` and `read` is a request to a metadata node, and small files are not prefetched. Journal 171 measured 15,205 to 17,343 repeated
small reads a second without leases, and 49,019 to 59,187 with them. Not measured again.
